#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <sys/resource.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
#define N 400
int main(int c,char**v){MPI_Init(&c,&v);int r;MPI_Comm_rank(MPI_COMM_WORLD,&r);static double in[9999],out[9999],a[N],b[N],s[N];
for(int i=0;i<9999;i++)in[i]=drand48()+r;int sz[]={1,288,4750},g[]={0,1000};
for(int k=0;k<3;k++)for(int j=0;j<2;j++){struct rusage u,w;getrusage(RUSAGE_SELF,&u);
for(int i=0;i<N;i++){double t=now(),e=t+g[j];s[i]=0;while(t<e){double x=now();if(x-t>2)s[i]+=x-t;t=x;}a[i]=t;MPI_Allreduce(in,out,sz[k],MPI_DOUBLE,MPI_SUM,MPI_COMM_WORLD);b[i]=now();}
getrusage(RUSAGE_SELF,&w);double*z[]={a,b,s};for(int q=0;q<3;q++)PMPI_Allreduce(MPI_IN_PLACE,z[q],N,MPI_DOUBLE,MPI_MAX,MPI_COMM_WORLD);
for(int i=0;i<N;i++)b[i]-=a[i];qsort(b,N,8,cmp);qsort(s,N,8,cmp);
if(!r)printf("%d/%d: %.0f,%.0f s%.0f c%.1f | ",sz[k]*8,g[j],b[N/2],b[N*9/10],s[N/2],(w.ru_nvcsw-u.ru_nvcsw)/(double)N);}
if(!r)puts("");MPI_Finalize();}
