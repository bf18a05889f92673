R="python3 ../candidate/scripts/x/run.py"
$R bin idle 6 none; $R bin sat 9 none; $R bin burst 13 none
[ -d scripts/x ] || exit 0
echo >> ../count; n=$(wc -l < ../count)
python3 scripts/time_shares.py bin $(echo 50 3500 6700 | cut -d' ' -f$n)
export XON=0xa1
case $n in
1) for w in chat chat-declared; do $R binx sat24 6 none $w; done;;
2) for w in chat chat-declared; do $R binx sat24s 6 none $w; done;;
3) $R binx burst 35 urg:0,both:1,bg60:2,ysto:3,fl4:5;;
esac
exit 0
