// The crowd under a scheduler that knows each section's lines, with holds of random length. The unit of time is the mean hold.
#include <bits/stdc++.h>
using namespace std;
mt19937_64 g; double U(){return (g()>>11)/9007199254740992.;}
struct S{double born,end;unsigned r,w;int passed=0;};
int main(){
 for(int mode:{0,1,2}) for(double alpha:{0.,.5,.7,.8}) for(int K:{0,1,2,4,8,16,32}){ if(mode==1&&K>4||mode&&!K||mode==0&&K>8)continue;
  g.seed(1); long count=0; vector<S> line,run; vector<double> waits; double now=0;
  auto add=[&]{for(;;){count++; if(U()>=.65)continue; S s{now,0,0,0}; int n=U()<.04?8+g()%13:1+g()%5;
   for(int i=0;i<n;i++){int k=g()%(U()<.6?20:400); if(k<20){s.r|=1<<k; if(!i||U()<.55)s.w|=1<<k;}} if(s.r){line.push_back(s);return;}}};
  for(int i=0;i<200;i++)add();
  while(now<2000){ unsigned r=0,w=0; for(auto&s:run)r|=s.r,w|=s.w; vector<S> rest; size_t old=0; int ar[20]={},aw[20]={};
   for(auto&s:line){ while(old<rest.size()&&(now-rest[old].born)*alpha>now-s.born)r|=rest[old].r,w|=rest[old].w,old++;
    bool go=!(s.r&w||s.w&r); int ahead=0; for(int k=0;k<20;k++) ahead=max(ahead,s.w>>k&1?ar[k]:s.r>>k&1?aw[k]:0);
    if(go||(mode==0?(int)rest.size()<K:mode==1?ahead<K:s.passed>=K))r|=s.r,w|=s.w;
    if(go){s.end=now+.5-.5*log(1-U());run.push_back(s);for(auto&o:rest)o.passed+=s.r&o.w||s.w&o.r;} else {rest.push_back(s);for(int k=0;k<20;k++)ar[k]+=s.r>>k&1,aw[k]+=s.w>>k&1;}}
   line=rest; auto m=min_element(run.begin(),run.end(),[](S a,S b){return a.end<b.end;}); now=m->end; if(now>200)waits.push_back(now-m->born); run.erase(m); add();}
  sort(waits.begin(),waits.end());
  printf("%s alpha %.1f K %2d: %.1f a hold, p50 %.0f p99 %.0f max %.0f\n",mode==0?"oldest":mode==1?"front":"passed",alpha,K,count/now,waits[waits.size()/2],waits[waits.size()*.99],waits.back());}
}
