# probe.py FOLDER RANKS_ON_NODE : median us after the last arrival, of the k-th such event of a node
import sys,array,glob,os,statistics as st,collections as c,re
mhz=float(re.search(r'MHz\s*: ([\d.]+)',open('/proc/cpuinfo').read())[1])
each=int(sys.argv[2]); calls={}
acts=re.findall(r'^\s*k(\w+),',re.search(r'enum class Action.*?};',open('src/script/script.hpp').read(),re.S)[0],re.M)
N={0:'in',1:'plan',2:'entry',3:'wait',4:'seen',5:'deliv',6:'learn',7:'fin',8:'join',9:'out',10:'open',11:'took',12:'s<',13:'s>',14:'seal',15:'recv'}
for i,a in enumerate(acts): N[32+i]=a[:4]+'<';N[64+i]=a[:4]+'>'
for f in glob.glob(sys.argv[1]+'/*'):
    a=array.array('Q',open(f,'rb').read()); l=calls[int(os.path.basename(f))]=[]
    for x in a:
        if x&255==0: l.append([])
        if l: l[-1].append((x&255,(x>>8)/mhz))
n=min(map(len,calls.values())); nodes=len(calls)//each
T=c.defaultdict(list); last=c.Counter()
for k in range(n//2,n-2):
    t0,who=max((l[k][0][1],r) for r,l in calls.items()); last[who%each]+=1
    for i,t in calls[who][k]:
        if i in(1,2,3,8): T['L',N[i]].append(t-t0)
    for node in range(nodes):
        ev=c.defaultdict(list)
        for r in range(node*each,node*each+each):
            for i,t in calls[r][k]: ev[i].append(t-t0)
        for i,ts in ev.items():
            ts.sort()
            if i<10: T[node,N[i]].append(ts[-1])
            else:
                for j,t in enumerate(ts): T[node,N[i]+str(j)].append(t)
print('last',dict(last))
for node in ['L']+[int(x) for x in sys.argv[3:]]:
    print(node,*('%s=%.1f'%(k,m) for m,k in sorted((st.median(v),k[1]) for k,v in T.items() if k[0]==node and len(v)>n//4 and not k[1].startswith('Pass<'))))
