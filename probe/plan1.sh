n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
M="python3 ../candidate/probe/m.py"; W=$(basename $PWD); DP="depots --depots 1500 --presplit 24 --warmup 2s"
case $n in
0|1) $M 30k bin/strake trace=5 -- $DP --rate 30000 --duration 10s
  $M 64k bin/strake -- blobs --bytes 65536 --clients 128 --reads 0 --warmup 1s --duration 4s
  $M 16M bin/strake -- blobs --bytes 16777216 --objects 16 --clients 16 --warmup 1s --duration 5s;;
2) $M 100k ../candidate/bin/strake secs trace=20 fill -- $DP --ramp 3s --surge depot --rate 100000 --duration 25s;;
3) $M 30k-long bin/strake secs trace=35 -- $DP --rate 30000 --duration 40s;;
4) python3 ../candidate/probe/p.py;;
5) for b in ../start .; do $M 16M $b/bin/strake -- blobs --bytes 16777216 --objects 16 --clients 16 --warmup 1s --duration 5s; done;;
esac
