// A sketch of Kestrel's load at the level of TCP segments, for trying designs fifty times faster than rangewell-model can.
// It shares no code with the system. Arguments are NAME=VALUE. Times are in ms.
#include <bits/stdc++.h>
using namespace std;
map<string,double> args;
#define K(n,d) ([]{static const double v=args.count(#n)?args[#n]:(d);return v;}())
using F=function<void()>;
struct Ev{double t;uint32_t slot;bool operator<(const Ev&o)const{return t>o.t;}};
priority_queue<Ev> q;vector<F> slots;vector<uint32_t> freeslots;double now;
void At(double t,F f){if(freeslots.empty()){freeslots.push_back(slots.size());slots.emplace_back();}auto s=freeslots.back();freeslots.pop_back();slots[s]=move(f);q.push({t,s});}
mt19937_64 rng,work;double U(mt19937_64&r){return (r()>>11)*0x1p-53+1e-18;}
const double RATE=12500,GOOD=11955;
struct Link{double free=0,busy=0;double Carry(double b,double x){double d=b/RATE/x;busy+=d;free=max(free,now-1.28)+d;return max(free,now);}};
struct Fade{double c=0,t=0;double Add(double f,double n=1){c=c*exp((t-now)/f)+n;t=now;return c;}double At(double f)const{return c*exp((t-now)/f);}};
struct Obj{int size;int holder[2];vector<int> relays;Fade lookups,reads;vector<int> tree;};
struct Job;struct Chunk{Job*job;int src,dst,bytes,sent=0,acked=0,got=0,window,inhost=0,charge;double start;bool flowing=false;};
struct Job{int host,obj,bytes,left,got=0,flying=0;double issued,urg,looked=0,first=-1;vector<int> src;vector<double> handicap;vector<char> declined;F done;};
struct Copy{bool ready=false;double used;Fade reads;vector<F> waiting;};
struct Place{Fade reads;double demand=0,called=-1e9,asked;vector<pair<int,double>> src;};
struct Host{Link in,out;bool dead=false;int credit=0;double late=0;multimap<double,Job*> waiting;list<Chunk*> flows;unordered_map<int,Copy> cache;long cached=0;unordered_map<int,Place> places;vector<int> flying;vector<vector<pair<double,int>>> idle;vector<double> shun;int inhost=0;};
vector<Host> H;vector<Obj> O;int N;double fillb,readb,allb,reqs,reads,from;
void Send(int a,int b,int bytes,F f,F left=nullptr){
  double w=bytes+66*max(1,(bytes+1447)/1448)+(bytes==0?K(ackx,0):0),t=now;
  if(a>=0){t=H[a].out.Carry(w,K(outx,1));if(bytes<K(smallout,0))t=now;}
  if(left)At(t,move(left));
  At(t+K(lat,.05),[=,f=move(f)]()mutable{double t=now;if(b>=0){t=H[b].in.Carry(w,K(inx,1));if(bytes<K(smallin,0))t=now;}At(t,move(f));});}
void Serve(int h);void Dispatch(Job*j);void Pump(Chunk*c);
void PumpHost(int h){for(Chunk*c:H[h].flows){if(H[h].inhost>=K(hostq,1e9))break;Pump(c);}}
void Arrived(Chunk*c,int b){
  Host&r=H[c->dst];c->got+=b;
  Send(c->dst,c->src,0,[c,b]{c->acked+=b;c->window+=b;if(c->acked<c->bytes)return K(hostq,0)?PumpHost(c->src):Pump(c);H[c->src].flows.remove(c);At(now+100,[c]{delete c;});});
  if(K(early,0)&&c->got<c->bytes){r.credit-=b;c->charge-=b;Serve(c->dst);}
  if(c->got<c->bytes)return;
  Job*j=c->job;r.late+=(max(0.,now-c->start)-r.late)/16;r.credit-=c->charge;r.flying[c->src]-=c->bytes;r.idle[c->src].push_back({now,c->window+b});j->flying--;j->got+=c->bytes;
  if(j->got==j->bytes){j->done();delete j;}
  Serve(c->dst);}
void Pump(Chunk*c){
  while(c->sent<c->bytes&&c->sent-c->acked<min<double>(c->window,K(maxwin,1e9))&&c->inhost<K(tsq,2)&&H[c->src].inhost<K(hostq,1e9)){
    int b=min(7240,c->bytes-c->sent);c->sent+=b;c->inhost++;H[c->src].inhost++;
    Send(c->src,c->dst,b,[c,b]{Arrived(c,b);},[c]{c->inhost--;H[c->src].inhost--;K(hostq,0)?PumpHost(c->src):Pump(c);});}}
void Ask(Job*j){
  Host&r=H[j->host];int best=0,all=1,open=0;double least=1e18;
  for(size_t i=0;i<j->src.size();i++)all+=r.flying[j->src[i]],open+=!j->declined[i];
  for(size_t i=0;i<j->src.size();i++){Host&s=H[j->src[i]];double c=1e3*j->declined[i]+2.*r.flying[j->src[i]]/all+j->handicap[i];
    if(K(oracle,0)){c+=max(0.,s.in.free-now);for(auto f:s.flows)c+=(f->bytes-f->sent)/GOOD;}
    if(c<least)least=c,best=i;}
  int want=K(chunk,32)*1024,n=max(1,(j->left+want/2)/want),b=j->left/n,s=j->src[best];j->left-=b;j->flying++;if(j->first<0)j->first=now;
  auto c=new Chunk{j,s,j->host,b};c->charge=b;c->window=14480*K(iw,1);c->start=now+(r.credit+b)/GOOD;
  if(auto&v=r.idle[s];!v.empty()){if(now-v.back().first<200)c->window=v.back().second;v.pop_back();}
  r.credit+=b;r.flying[s]+=b;if(now>from)reqs++;
  bool may=!j->declined[best]&&open>1;
  Send(j->host,s,90,[c,may,best]{At(now+K(cpu,.1),[c,may,best]{
    double delay=0;for(auto f:H[c->src].flows)delay+=min(K(unsent,1)?f->bytes-f->sent:f->bytes-f->acked,c->bytes)/GOOD;
    if(may&&delay>K(decline,8))return Send(c->src,c->dst,20,[c,best]{Job*j=c->job;Host&r=H[c->dst];j->declined[best]=1;bool queued=j->left>0;j->left+=c->bytes;j->flying--;r.credit-=c->bytes;r.flying[c->src]-=c->bytes;delete c;queued?Serve(j->host):Dispatch(j);});
    H[c->src].flows.push_back(c);K(hostq,0)?PumpHost(c->src):Pump(c);});});}
void Serve(int h){Host&r=H[h];
  while(!r.waiting.empty()){Job*j=r.waiting.begin()->second;
    double limit=min(K(cap,1e9),K(credit,12)+K(latex,0)*r.late+K(agex,0)*(now-j->issued));
    if(r.credit>=limit*GOOD)break;
    Ask(j);if(!j->left)r.waiting.erase(r.waiting.begin());}}
void Dispatch(Job*j){H[j->host].waiting.insert({j->urg,j});Serve(j->host);}
struct Slow{int a,b,left,flying=0;double window=6000,last=0;F done;};
void PumpSlow(Slow*s){
  while(s->left>0&&(s->flying==0||s->flying<s->window)){int b=min<int>(s->left,max(K(minwin,4)*1024,s->window/4));s->left-=b;s->flying+=b;
    Send(s->a,s->b,b,[s,b,t=now]{At(now+K(cpu,.1),[=]{Send(s->b,s->a,20,[s,b,t]{
      double whole=now-t,trip=s->last>0?min(whole,s->last):whole;s->last=whole;double ratio=(.3+4*K(lat,.05))/max(.01,trip-K(cpu,.1)),f=ratio<1?ratio:min(2.,ratio*ratio);
      s->window=max(K(minwin,4)*1024,s->window*(1+min(1.,b/s->window)*(f-1)));
      At(now+min(K(sleepcap,10),K(sleep,0)*max(0.,whole-K(sleepfrom,1))),[s,b]{s->flying-=b;if(s->left||s->flying)return PumpSlow(s);s->done();delete s;});});});});}}
void Trickle(int a,int b,int bytes,F done){auto s=new Slow{a,b,bytes};s->done=move(done);PumpSlow(s);}
int Bytes(int o){return O[o].size*.3;}
Job*Fetch(int h,int o,const vector<pair<int,double>>&src,double issued){
  auto j=new Job{h,o,Bytes(o),Bytes(o)};j->issued=issued;j->urg=issued+K(sizex,1)*j->bytes/GOOD;j->looked=now;
  for(auto[s,w]:src)if(!H[s].dead&&s!=h){j->src.push_back(s);j->handicap.push_back(.25*log(-log(U(rng))/w));j->declined.push_back(0);}
  if(j->src.empty()){j->src={(h+1)%N?(h+1)%N:1};j->handicap={0};j->declined={0};}
  return j;}
vector<pair<int,double>> Sources(int o){Obj&x=O[o];vector<pair<int,double>> v{{x.holder[0],1},{x.holder[1],1}};int n=x.relays.size(),m=min<int>(n,K(offered,3));
  for(int i=0;i<m;i++){swap(x.relays[i],x.relays[i+rng()%(n-i)]);v.push_back({x.relays[i],1.*n/m});}return v;}
double Weight(int o){return pow(Bytes(o)/60000.,K(alpha,0));}
bool Room(int h,int o,double idle,double expected){Host&r=H[h];
  while(K(lfu,0)&&(r.cached+Bytes(o)>K(reserve,3)*2e6||r.cache.size()>=K(maxrelays,256))){auto v=r.cache.end();double t=expected*Weight(o)/K(margin,1.5);
    for(auto i=r.cache.begin();i!=r.cache.end();++i)if(double s=i->second.reads.At(K(lfade,20000))*Weight(i->first);i->second.ready&&s<t)t=s,v=i;
    if(v==r.cache.end())return false;r.cached-=Bytes(v->first);erase(O[v->first].relays,h);r.cache.erase(v);}
  while(r.cached+Bytes(o)>K(reserve,3)*2e6||r.cache.size()>=K(maxrelays,256)){auto v=r.cache.end();double t=now-idle;
    for(auto i=r.cache.begin();i!=r.cache.end();++i)if(i->second.ready&&i->second.used<t)t=i->second.used,v=i;
    if(v==r.cache.end())return false;r.cached-=Bytes(v->first);erase(O[v->first].relays,h);r.cache.erase(v);}
  r.cached+=Bytes(o);r.cache[o].used=now;r.cache[o].reads.Add(1,expected);return true;}
void Ready(int h,int o){H[h].cache[o].ready=true;O[o].relays.push_back(h);}
// fill: 0 beside the read, 1 beside it but giving way, 2 after it, 3 after it and giving way, 4 for nothing, 5 the read goes through it.
void Fill(int h,int o){Send(h,-1,150,[=]{Send(-1,h,600,[=]{int mode=K(fill,0);if(mode==4)return Ready(h,o);if(now>from)fillb+=Bytes(o);
  int at=find(O[o].tree.begin(),O[o].tree.end(),h)-O[o].tree.begin(),s=at<2?O[o].holder[at]:O[o].tree[at/2-1];
  if(mode%2)return Trickle(s,h,Bytes(o),[=]{Ready(h,o);});
  Job*j=Fetch(h,o,{{s,1}},now);j->done=[=]{H[h].credit+=Bytes(o);Ready(h,o);};while(j->left)Ask(j);H[h].credit-=Bytes(o);});});}
struct S{double wait,at,lookup,credit;int host,bytes;};vector<S> samples;vector<double> puts_;
void Begin(int h,int o,double t){Host&r=H[h];Obj&x=O[o];Place&p=r.places[o];
  auto c=r.cache.find(o);bool measured=t>from;if(measured)allb+=Bytes(o),reads++;
  if(!r.dead&&(x.holder[0]==h||x.holder[1]==h||(c!=r.cache.end()&&c->second.ready))){if(c!=r.cache.end())c->second.used=now,c->second.reads.Add(K(lfade,20000));if(measured)samples.push_back({now-t+.2,t,now-t,0,h,Bytes(o)});return;}
  if(measured)readb+=Bytes(o);
  double weights=0;for(auto&s:p.src)weights+=s.second;double rate=x.reads.Add(1000,1/weights);
  bool fill=false,lng=Bytes(o)/GOOD>K(long,2.5);
  if(!r.dead&&c==r.cache.end()){
    double expected=p.reads.Add(K(fade,10000))-1+(lng?p.demand*K(demand,20):0);
    if((lng||!x.relays.empty())&&1+expected*pow(Bytes(o)/60000.,K(beta,0))>=K(often,3)&&now>p.called+5000)p.called=now,fill=true;
    bool hot=rate>5&&rate*Bytes(o)>.06*GOOD*1000;
    if(fill||hot)p.src=Sources(o);
    fill=(fill||hot)&&Room(h,o,hot?3000:K(idle,8000),hot?max(expected,8.):expected);if(fill)x.tree.push_back(h);}
  if(rate>5&&rate*Bytes(o)>.06*GOOD*1000){p.src=Sources(o);for(int i=0;i<3&&x.tree.size()>x.relays.size();i++)p.src.push_back({x.tree[rng()%x.tree.size()],x.tree.size()/3.});}
  if(fill&&K(fill,0)==5)return Send(h,-1,150,[=]{Send(-1,h,600,[=]{
    Job*j=Fetch(h,o,H[h].places[o].src,t);j->done=[=]{H[h].credit+=Bytes(o);Ready(h,o);if(measured)samples.push_back({now-t+8*K(cpu,.1),t,j->looked-t,0,h,j->bytes});};while(j->left)Ask(j);H[h].credit-=Bytes(o);});});
  Job*j=Fetch(h,o,p.src,t);
  j->done=[=]{if(measured)samples.push_back({now-t+K(cpu,.1),t,j->looked-t,j->first-j->looked,h,j->bytes});if(fill&&K(fill,0)>=2)Fill(h,o);};
  Dispatch(j);if(fill&&K(fill,0)<2)Fill(h,o);}
void Look(int h,int o){Place&p=H[h].places[o];p.src=Sources(o);p.asked=now;double f=K(lookfade,3000);p.demand=max(0.,O[o].lookups.Add(f)-K(stray,2))/(f/1000)/N;}
void Read(int h,int o){double t=now;
  if(auto p=H[h].places.find(o);p!=H[h].places.end()){if(now>p->second.asked+8000)Look(h,o);return Begin(h,o,t);}
  if(K(nolookup,0)){Look(h,o);return Begin(h,o,t);}
  Send(h,-1,60,[=]{At(now+K(cpu,.1),[=]{Send(-1,h,400,[=]{Look(h,o);Begin(h,o,t);});});});}
double repaired;
void Repair(int h,int left){if(!left)return;int s=1+rng()%(N-1),b=40000*pow(10,U(rng));if(s==h)return Repair(h,left);
  Trickle(s,h,b,[=,t=now]{repaired=now;At(now+5+K(rest,0)*max(0.,now-t-K(restfrom,4)*b/GOOD),[=]{Repair(h,left-1);});});}
double P(vector<double> v,double p){if(v.empty())return 0;auto i=v.begin()+p*(v.size()-1);nth_element(v.begin(),i,v.end());return *i;}
int main(int c,char**v){string name;for(int i=1;i<c;i++){stringstream all(v[i]);for(string a;getline(all,a,',');)if(auto e=a.find('=');e!=a.npos)args[a.substr(0,e)]=stod(a.substr(e+1));name=v[i];}
  N=K(hosts,60);H.resize(N);for(auto&h:H)h.flying.resize(N),h.idle.resize(N);work.seed(K(seed,1));
  int ranks=N*200e6/4/156346;double rate=K(rate,200)*N/1000;from=5000;double end=from+1000*K(seconds,40),kill=(from+end)/2;
  auto make=[&]{int w=work()%N,o=(w+1+work()%(N-1))%N;O.push_back({int(40000*pow(10,U(work))),{w,o}});};
  for(int i=0;i<ranks;i++)make();
  vector<int> ring(ranks),place(ranks);iota(ring.begin(),ring.end(),0);place=ring;shuffle(place.begin(),place.end(),work);
  vector<double> w;for(int i=1;i<=ranks;i++)w.push_back(pow(i,-K(zipf,.9)));discrete_distribution<int> zipf(w.begin(),w.end());
  F read=[&]{int h=work()%N;Read(h,ring[place[zipf(work)]]);if(now<end)At(now-log(U(work))/rate,[&]{read();});};
  F put=[&]{make();int o=O.size()-1,a=O[o].holder[0];At(now+1000,[&,o]{ring[o%ranks]=o;});
    for(int&b:O[o].holder){while(H[b].dead||(&b!=O[o].holder&&b==O[o].holder[0]))b=rng()%N;if(b!=a&&!K(freeputs,0))Trickle(a,b,O[o].size,[t=now]{if(t>from)puts_.push_back(now-t);});}
    if(now<end)At(now-log(U(work))/rate*20,[&]{put();});};
  At(0,read);At(0,put);if(K(kill,1))At(kill,[]{H[0].dead=true;});
  At(kill+6000,[]{for(int h=1;h<N;h++)Repair(h,K(repairs,0)*1200/N);});
  while(!q.empty()){Ev e=q.top();q.pop();now=e.t;F f=move(slots[e.slot]);freeslots.push_back(e.slot);f();}
  vector<double> all,fault,dead,small;for(auto&s:samples){all.push_back(s.wait);if(s.at>kill&&s.at<kill+10000)fault.push_back(s.wait);if(s.at>kill&&s.host==0)dead.push_back(s.wait);if(s.bytes<16384)small.push_back(s.wait);}
  double p99=P(all,.99),lo=P(all,.985),hi=P(all,.995),n=0,l=0,cr=0,b=0;for(auto&s:samples)if(s.wait>lo&&s.wait<hi)n++,l+=s.lookup,cr+=s.credit,b+=s.bytes;
  printf("%-44s p50=%.1f P99=%.1f p999=%.0f fault=%.1f nodeless=%.0f small=%.0f put=%.0f/%.0f rd=%.3f fill=%.3f req=%.2f tail: lookup=%.1f credit=%.1f KB=%.0f repair_s=%.1f\n",name.c_str(),P(all,.5),p99,P(all,.999),P(fault,.99),P(dead,.99),P(small,.99),P(puts_,.5),P(puts_,.99),readb/allb,fillb/allb,reqs/reads,l/n,cr/n,b/n/1000,max(0.,repaired-kill)/1000);fflush(stdout);_exit(0);}
