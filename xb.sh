set -e
micromamba create -y -q -p /tmp/sod -c conda-forge libsodium >/dev/null 2>&1 &
cmake --preset default -DCMAKE_COMPILE_WARNING_AS_ERROR=OFF >/dev/null; cmake --build build --target latecomer_cli latecomer | tail -20
make -C ../shared/grow/short TREE=$PWD OUT=$PWD/bin $PWD/bin/bench_library
wait; set +e
cp -a build/lib /tmp/deb; cp -a build/bin /tmp/debbin
cp /tmp/sod/include/sodium.h /usr/local/include/; cp -r /tmp/sod/include/sodium /usr/local/include/; touch src/net/cipher.cpp src/net/auth.cpp; echo >> src/net/cipher.cpp
cmake --preset default -DLATECOMER_SODIUM=/tmp/sod/lib/libsodium.so >/dev/null; CCACHE_DISABLE=1 cmake --build build --target latecomer | tail -5
cp -a build/lib /tmp/ae; cp -a /tmp/sod/lib/libsodium.so* /tmp/ae/; cp -a /tmp/deb/. build/lib/
nm -D /tmp/ae/liblatecomer.so | grep -c aegis; true
