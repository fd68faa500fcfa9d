n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n; cd ../candidate; export G=bin/strake SPIN=1
M="python3 probe/m.py"; DP="depots --depots 1500 --presplit 24 --warmup 2s"; S="env COST=45000_2000 probe/slow.sh 40 $M"; E=env=STRAKE_SWITCHES
H="$DP --ramp 2s --surge depot --surge-at 1s"
case $n in
0) for s in never,zeros none rest; do $M 30k-$s bin/strake $E=$s -- $DP --rate 30000 --duration 7s; done;;
1) for s in never none; do $S 85k-$s bin/strake secs $E=$s -- $H --rate 85000 --duration 16s; done;;
2) for s in always always,rest; do $S 85k-$s bin/strake secs $E=$s -- $H --rate 85000 --duration 16s; done;;
3) for s in never none; do $M quick-100k-$s bin/strake secs $E=$s -- $H --rate 100000 --duration 14s; done;;
4) for s in never none; do $S 100k-$s bin/strake secs trace=10 $E=$s -- $H --rate 100000 --duration 14s; done;;
5) for s in never none always,nomix; do $M 64k-$s bin/strake $E=$s -- blobs --bytes 65536 --clients 128 --reads 0 --warmup 1s --duration 4s; done;;
esac
