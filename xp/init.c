#include <latecomer/latecomer.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
static double now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec*1e-9;}
int main(){ lc_comm*c; double t=now(); if(lc_init(0,&c)){printf("FAIL %s\n",lc_last_error());return 1;}
 double one=1,sum; if(lc_allreduce(c,&one,&sum,1,LC_FLOAT64,LC_SUM)||sum!=lc_comm_size(c)){printf("FAIL %s\n",lc_last_error());return 1;}
 struct rusage u;getrusage(RUSAGE_SELF,&u);
 printf("%d %.3f %.4f %.4f %ld %ld %ld\n",lc_comm_rank(c),now()-t,u.ru_utime.tv_sec+u.ru_utime.tv_usec*1e-6,u.ru_stime.tv_sec+u.ru_stime.tv_usec*1e-6,u.ru_minflt,u.ru_maxrss,u.ru_nvcsw);
 return lc_comm_free(c);}
