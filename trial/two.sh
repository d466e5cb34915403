# One of six shares of the second trial on a quiet machine.
pair() {
  for v; do
    taskset -c 24-31 trial/one.py $v kestrel --hosts 40 --seconds 24 | sed 's/ [0-9,]* warn/ warn/' > usual.txt &
    taskset -c 0-23 trial/one.py $v kestrel --hosts 60 --rate 12000 --seconds 24
    wait; cat usual.txt
  done
}
case $1 in
0) pair OLD - DECLINE=5 ;;
1) pair DECLINE=3 CREDIT=18,LATE_X=0 CREDIT=12,LATE_X=0 ;;
2) pair GENTLE_FROM=9 AFTER=0 LONG=2.5 ;;
3) pair DEMAND=35 CREDIT=12,LATE_X=3,CAP=40 ;;
4) trial/one.py - rack --seconds 40 --record rack.jsonl; python3 trial/slow.py rack.jsonl ;;
5) trial/one.py - starved --scale 0.4 --seconds 36 ;;
esac
