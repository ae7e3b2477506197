# The halo as a script

**Decision.** Under `LATECOMER_SCRIPTS=halo`, each rank sends one *parcel* to each of its peers, on its own connections, and the usual empty agreement follows.
The code is in [`exchange_script.hpp`](../src/script/exchange_script.hpp) and [`shm/exchange.hpp`](../src/shm/exchange.hpp). It has not been timed yet.
