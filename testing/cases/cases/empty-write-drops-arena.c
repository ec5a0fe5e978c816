#include <holdfast/collections.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <pthread.h>
#include <unistd.h>
#define TRY(call) do { hf_status status = (call); if (status) return status; } while (0)
#define MUST(call) do { if (call) printf("%s: %s\n", #call, hf_last_error()), exit(2); } while (0)
static hf_space*sp;
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
/* FILE EMPTY. A load stores 1,000 records of 4 KiB, each as a head and a tail. The tail is empty if EMPTY is 1. */
static long empty,made; static char buf[4096];
static hf_status build(hf_section*s,void*a){ hf_addr b; size_t head=empty?4096:4088; for(made=0;made<1000;made++){ TRY(hf_alloc(s,4096,0,&b)); TRY(hf_write(s,b,buf,head)); TRY(hf_write(s,b+head,buf,4096-head)); } return hf_root_set(s,"x",b);}
int main(int c,char**v){ MUST(hf_attach(v[1],&sp)); empty=atol(v[2]); double t=now(); hf_status e=hf_run(sp,HF_LOAD,build,0); printf("%s after %ld blocks, %.2f s: %s\n",hf_status_name(e),made,now()-t,e?hf_last_error():""); return !!e; }
