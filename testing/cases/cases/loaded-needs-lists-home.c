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
/* FILE make LOAD: makes 24 arrays, and keeps their handles in a file. FILE read: reads each in a section of its own. */
static hf_collection A[24];
static hf_status build(hf_section*s,void*a){ for(long i=0;i<24;i++){ hf_addr p; TRY(hf_array_create(s,8,8000,&A[i])); TRY(hf_array_locate(s,&A[i],8,0,1,&p)); TRY(hf_write(s,p,&i,8)); } return 0;}
static hf_status get(hf_section*s,void*a){ hf_addr p; long v; TRY(hf_array_locate(s,a,8,0,1,&p)); return hf_read(s,p,&v,8);}
int main(int c,char**v){ MUST(hf_attach(v[1],&sp)); FILE*f;
 if(c>3){ MUST(hf_run(sp,atoi(v[3])?HF_LOAD:0,build,0)); f=fopen("handles","w"); fwrite(A,1,sizeof A,f); return fclose(f);}
 f=fopen("handles","r"); if(!fread(A,1,sizeof A,f)) return 2; hf_set_timeout_ms(sp,1500); int lost=atoi(v[2]),n=0;
 for(int i=0;i<24&&n<2;i++) if(hf_home_of(sp,A[i].addr)!=lost&&hf_home_of(sp,A[i].addr+64063)!=lost){ n++; hf_status e=hf_run(sp,HF_READ_ONLY,get,A+i); printf("lost home %d, array at home %d: %s %s\n",lost,hf_home_of(sp,A[i].addr),hf_status_name(e),e?hf_last_error():""); } }
