#!/bin/bash
# Each call runs the next group of trials. ssl/ holds conda-forge's OpenSSL.
echo >> turn; N="env LD_LIBRARY_PATH=$PWD/ssl/lib"; BIG=TLSOUT=256,TLSIN=256
case $(wc -l < turn) in
1) lscpu | grep -E '^Model|family' | xargs; ./turns.py full 3 1 30 - LOWAT=512 BATCH=1024 BATCH=64 CHUNKS=1 CHUNKS=1,MAXCHUNK=64,CHUNKUS=20000 BOUNCE=64 BOUNCE=256 TURN=256 UNSENT=128 NOLEND=1
   ./turns.py "full --against floor" 2 1 0 - ;;
2) ./turns.py "storm --against floor" 2 1 36 - BATCH=1024 BOUNCE=128 NOLEND=1
   ./turns.py single 3 0.6 16 - LOWAT=512 BOUNCE=128 CHUNKS=8,MAXCHUNK=6 MAXCHUNK=4 CHUNKS=12,MAXCHUNK=4 TURN=256 NOLEND=1 ;;
3) ./turns.py slice 2 3 60 - NOYIELD=1 LOWAT=512 CHUNKS=3 BOUNCE=128 MAXCHUNK=4 ;;
4) $N ./turns.py "slice --tokens --tls --rate 180" 2 3 45 $BIG - $BIG,NOYIELD=1 $BIG,NOYIELD=1,LOWAT=256 $BIG,NOYIELD=1,BOUNCE=256 MORE=1,NOYIELD=1,LOWAT=256,BOUNCE=64 ;;
5) $N ./turns.py "full --tokens --tls" 3 1 30 - TLSCOPY=1,TLSLOOP=64 TLSLOOP=64 BOUNCE=16 BOUNCE=64 MORE=1 TLSOUT=256 TLSIN=256 LOWAT=256 UNSENT=1024 CHUNKUS=8000 CHUNKS=1 $BIG,BOUNCE=256,LOWAT=256 ;;
6) ./turns.py "full --tokens" 2 1 16 - UNSENT=256 UNSENT=4096 LOWAT=256 BOUNCE=128 CHUNKS=1
   timeout 60 build/bin/rangewell-bench cold --seconds 2 --rounds 1 --against floor 2>&1 | grep -E '^(cpu_s|reads_per|p99)' | xargs ;;
esac 2>&1
