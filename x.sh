B=$PWD; S=LATECOMER_SCRIPTS=short
if [ -d src/runtime/scripts ]; then C="library:$S library:$S,LD_LIBRARY_PATH=/tmp/ae library:$S,XR=8 library:$S,XCONN=0 library:$S,XAES=0 library:$S,XWATCH=0 library:$S,XPAT=0 library:$S,XUDP=0"; else C="library proto mpich5 mpich4:smp ompi4:han"; fi
unshare -n ../shared/grow/short/compare.py $C --tree $B --bin $B/bin --shapes 4x8 8x4 2x4 8x1 --repeats 1 --timeout 6 --set SIZES=8,512,4096 COMPUTE=200 RUN_MS=80 | grep -a '^[0-9]x' | sed "s/library:$S/s/; s/LD_LIBRARY_PATH=.tmp.//; s/  */ /g"
