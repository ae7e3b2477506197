import sys,os,subprocess,time,collections
from pathlib import Path
sys.path.insert(0,'benchmarks/rig'); import job
B=Path('build').resolve(); L=B/'bin/latecomer'
CASES={'calm':['calm'],'late':['one-late','--late-us',3000],'wide':['calm','--data','wide'],'sparse':['calm','--data','sparse'],'256K':['calm','--vector-bytes','256K'],'8K':['calm','--vector-bytes','8K'],'32M':['calm','--vector-bytes','32M']}
for n,nodes,per in (('rig',3,7),('rig',6,4),('net',4,8),('net',16,1)):
  row=[]
  for c,a in CASES.items():
    w=f'/tmp/w-{B.parent.name}-{n}{nodes}-{c}'
    if not os.path.exists(w): job.latecomer(B,'workload',a[0],w,'--ranks',per*nodes,'--ranks-per-node',per,'--steps',300 if 'K' in c else 8 if 'M' in c else 50,*a[1:])
    cmd=[L,'bench',w,'--json','-w','4' if 'M' in c else '20']
    try:
      if n=='rig':
        k3=3 if per>=7 else 1; e=per+k3
        ranks=[job.Rank(k,[e*k+i],{'RIG_CARD_CORES':e*k+per+i%k3,'RIG_GBIT':50,'RIG_LATENCY_US':2}) for k in range(nodes) for i in range(per)]
        o=job.run(B,ranks,cmd,{},timeout_s=6)
      else: o=subprocess.run(['timeout','8',L,'run','-n',str(nodes*per),'--emulate-nodes',str(nodes),'--',*cmd],env=os.environ|{'LATECOMER_TRANSPORT':'libfabric:net'},capture_output=True,text=True).stdout
      s=job.last_json(o); assert s['wrong']==0,'WRONG'
      row.append(f"{c}={round(s['exposed_us'])}")
    except Exception as e: row.append(f"{c}={repr(e)[:34]}")
  print(n,nodes,per,*row,flush=True)
