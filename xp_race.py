import sys,os,subprocess,time,random
from pathlib import Path
C=Path('../candidate').resolve()
sys.path.insert(0,str(C/'benchmarks/rig')); import job
B=C/'build'; L=B/'bin/latecomer'; OLD=C.parent/'start/build/bin/latecomer'
CASES={'calm':['calm'],'late':['one-late','--late-us',3000]}
P={'LATECOMER_PIECE_BYTES':'65536'}; S={'LATECOMER_DISABLE':'stepping-out'}; W={'XP_WPP':'8','XP_WIN':'1024'}
V={'old':None,'new':{},'S':S,'P':P,'W':W,'PW':P|W,'PWS':P|W|S}
for n,nodes,per in (('rig',3,7),('rig',6,4),('net',4,8),('net',16,1)):
  for c,a in CASES.items():
    w=f'/tmp/w-{n}{nodes}-{c}'; R={}
    if not os.path.exists(w): job.latecomer(B,'workload',a[0],w,'--ranks',per*nodes,'--ranks-per-node',per,'--steps',40,*a[1:])
    for v in random.sample(list(V),len(V)):
      l=OLD if V[v] is None else L; env=V[v] or {}
      cmd=[l,'bench',w,'--json','-w','15']
      try:
        if n=='rig':
          k3=3 if per>=7 else 1; e=per+k3
          ranks=[job.Rank(k,[e*k+i],{'RIG_CARD_CORES':e*k+per+i%k3 if v=='old' or k3==1 else ' '.join(str(e*k+per+j) for j in range(3)),'RIG_GBIT':50,'RIG_LATENCY_US':2}) for k in range(nodes) for i in range(per)]
          o=job.run(B,ranks,cmd,env,timeout_s=5)
        else: o=subprocess.run(['timeout','6',l,'run','-n',str(nodes*per),'--emulate-nodes',str(nodes),'--',*cmd],env=os.environ|env|{'LATECOMER_TRANSPORT':'libfabric:net'},capture_output=True,text=True).stdout
        s=job.last_json(o); assert s['wrong']==0,'WRONG'
        R[v]=round(s['exposed_us'])
      except Exception as e: R[v]=repr(e)[:24]
    print(n,nodes,per,c,*(f'{v}={R[v]}' for v in V),flush=True)
