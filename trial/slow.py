"When the slow reads of a record were due, and whose they were."
import json,sys,collections as c
when,who,keys=c.Counter(),c.Counter(),c.Counter();puts=c.Counter();faults=[]
for l in open(sys.argv[1]):
    o=json.loads(l)
    if o.get('op')=='fault': faults.append(round(o['t'],1))
    if o.get('t') is None or o.get('end') is None or 'op' not in o: continue
    if o['op']=='put': puts[int(o['end']*5)/5]+=1
    if o['op']=='read' and o['end']-o['t']>.08: when[int(o['t']*5)/5]+=1;who[o['client'],int(o['t'])]+=1;keys[o['key'][7:]]+=1
print('faults',sorted(set(faults)),'slow,puts',[(t,n,puts[t]) for t,n in sorted(when.items()) if n>4][:40],who.most_common(10),keys.most_common(5))
