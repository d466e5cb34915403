#!/usr/bin/env python3
"one.py SWITCHES ARGUMENTS...: runs rangewell-bench with the trial's switches, and prints a short line."
import json,os,subprocess,sys,time
v=sys.argv[1].replace('OLD','CREDIT=12,LATE_X=0,GENTLE_FROM=9,LONG=2.5,AFTER=0,SLOPE=0')
env=dict(os.environ,**{'K_'+p.split('=')[0]:p.split('=')[1] for p in v.split(',') if '=' in p})
t=time.time();o=subprocess.run(['timeout','170',os.environ.get('BENCH','build/bin/rangewell-bench'),*sys.argv[2:],'--json'],env=env,capture_output=True,text=True)
try: r=json.loads(o.stdout.splitlines()[-1])
except Exception: print(sys.argv[1:],'FAILED',o.stderr[-200:]);sys.exit()
json.dump(r,open(os.environ.get('LAST','/tmp/peak-last.json'),'w'))
short={'p50_ms':'p50','p99_ms':'P99','p999_ms':'p999','fault_p99_ms':'FP99','failures':'F','put_failures':'putF','wrong':'W','late':'L','local_share':'loc','requests_per_read':'req','cpu_s_per_gb':'cpu','put_p50_ms':'put','generator_lag_p99_ms':'lag'}
more='capacity goodput_share goodput_ratio busy_p99_ms recovery_s cores_before survivor_failures survivor_worst_second_p99_ms crowd_ratio bystander_p99_ratio affected_p99_ratio affected_failures put_p99_ratio long_read_ratio small_p99_ratio hit_vs_lru p99_over_aim'.split()
out=[' '.join(sys.argv[1:]).replace('--hosts 60 --rate 12000','PEAK').replace('--','')+':']+[f'{s}={r[k]}' for k,s in short.items() if k in r]+[f'{k}={r[k]}' for k in more if k in r]
out+=[str([list(x.values()) for x in r[k]]).replace(' ','') for k in('by_load','by_phase') if k in r]
if sys.argv[2] in('kestrel','rack'): out.append(','.join(str(round(s['p99_ms'])) for s in r.get('survivor_by_second',r['by_second'])))
if r.get('broken_promises'): out.append(str(r['broken_promises']))
print(*out,f"warn={len(r['warnings'])} {time.time()-t:.0f}s",flush=True)
