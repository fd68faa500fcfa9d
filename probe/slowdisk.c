// slowdisk MOUNTFILE BYTES: a file in memory that serves one request at a time. MOUNTFILE.cost holds "ns_per_request ps_per_byte", reread on SIGUSR1.
#define _GNU_SOURCE
#include <linux/fuse.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static volatile int reload; static void on(int s){reload=1;}
int main(int c,char**v){
 long size=atol(v[2]),per=0,ps=0,last=0; int spin=getenv("SPIN")!=0; char*m=mmap(0,size,3,MAP_PRIVATE|MAP_ANONYMOUS|MAP_NORESERVE,-1,0); if(spin)madvise(m,size,MADV_HUGEPAGE);
 int fd=open("/dev/fuse",O_RDWR); char o[300]; sprintf(o,"fd=%d,rootmode=100000,user_id=0,group_id=0",fd);
 if(mount("slowdisk",v[1],"fuse",0,o)){perror("mount");return 1;}
 signal(SIGUSR1,on); prctl(PR_SET_TIMERSLACK,1); static char b[(1<<20)+8192];
 for(;;){ long n=read(fd,b,sizeof b); if(n<0){if(access(v[1],0)&&0)continue; return 0;}
  long t=now(); if(reload){reload=0;sprintf(o,"%s.cost",v[1]);FILE*f=fopen(o,"r");if(fscanf(f,"%ld %ld",&per,&ps)!=2)return 1;fclose(f);}
  struct fuse_in_header*h=(void*)b; void*in=h+1; char out[512]={0}; struct fuse_out_header oh={0,0,h->unique}; struct iovec io[2]={{&oh,sizeof oh},{out,0}}; long cost=0;
  switch(h->opcode){
  case FUSE_INIT:{struct fuse_init_out*r=(void*)out;r->major=7;r->minor=31;r->max_write=1<<20;r->flags=FUSE_BIG_WRITES|FUSE_MAX_PAGES;r->max_pages=256;io[1].iov_len=sizeof*r;break;}
  case FUSE_GETATTR:case FUSE_SETATTR:{struct fuse_attr_out*r=(void*)out;r->attr_valid=1e6;r->attr.ino=1;r->attr.size=size;r->attr.mode=0100600;r->attr.nlink=1;r->attr.blksize=4096;io[1].iov_len=sizeof*r;break;}
  case FUSE_OPEN:{struct fuse_open_out*r=(void*)out;r->open_flags=FOPEN_DIRECT_IO;io[1].iov_len=sizeof*r;break;}
  case FUSE_STATFS:{struct fuse_statfs_out*r=(void*)out;r->st.bsize=r->st.frsize=4096;io[1].iov_len=sizeof*r;break;}
  case FUSE_READ:{struct fuse_read_in*r=in;io[1].iov_base=m+r->offset;io[1].iov_len=r->offset>=size?0:r->offset+r->size>size?size-r->offset:r->size;cost=per+r->size*ps/1000;break;}
  case FUSE_WRITE:{struct fuse_write_in*r=in;memcpy(m+r->offset,r+1,r->size);((struct fuse_write_out*)out)->size=r->size;io[1].iov_len=8;cost=per+r->size*ps/1000;break;}
  case FUSE_FALLOCATE:{struct fuse_fallocate_in*r=in;if(!(r->offset%4096|r->length%4096))madvise(m+r->offset,r->length,MADV_DONTNEED);else memset(m+r->offset,0,r->length);cost=per;break;}
  case FUSE_FSYNC:cost=per;break;
  case FUSE_FLUSH:case FUSE_RELEASE:case FUSE_DESTROY:break;
  case FUSE_FORGET:case FUSE_BATCH_FORGET:case FUSE_INTERRUPT:continue;
  default:oh.error=-38;}
  if(t-last<(spin?40000:150000))t=last; // A request that was queued began when the last one ended.
  last=t+cost; if(spin)while(now()<last);else if(cost){struct timespec s={last/1000000000,last%1000000000};clock_nanosleep(CLOCK_MONOTONIC,TIMER_ABSTIME,&s,0);}
  if(last<now()-cost-1000000||!cost)last=now();
  oh.len=sizeof oh+io[1].iov_len; if(writev(fd,io,2)<0)continue;
 }}
