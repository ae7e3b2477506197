# Parcels by first ranks and relays

**Decision.** What a node dials for its ranks' blocks is bounded for the node. [`exchange_script.hpp`](../src/script/exchange_script.hpp) has the routes, and `Exchange::choose_route` the rule.
