#!/bin/sh
# Regenerates the demo clip: 10 s of 720p30 Constrained Baseline H.264 with a keyframe every second,
# a start rendition of 240p with one every 0.5 s, and stereo Opus.
# Every motion has a period that divides 10 s, so the clip loops without a visible cut.
# Requires ffmpeg 6.1 or later with libx264, libopus and libfreetype, and the DejaVu fonts.
set -eu
cd "$(dirname "$0")"

phase='2*PI*T/10'
wave="sin(3*X/W+$phase+1.5*sin(3*Y/H-$phase))"
swell="cos(4*Y/H+2*$phase+2*sin(2*X/W+$phase))"
radius='hypot(X-W/2,Y-H/2)'
encoding='-frames:v 300 -c:v libx264 -profile:v baseline -level 3.1 -preset slow -refs 1 -sc_threshold 0
  -bsf:v filter_units=remove_types=6 -f h264'
font='fontcolor=white:font=DejaVu Sans'

ffmpeg -y -v error -filter_complex "
  color=s=160x90:r=30:d=10,format=gbrp,
    geq=r='95+60*$wave+25*$swell':g='48+28*$swell-14*$wave':b='160+45*$swell',
    scale=1280:720:flags=bicubic,format=yuv444p[background];
  color=white:s=440x440:r=30,trim=end_frame=1,format=rgba,
    geq=r=255:g=255:b=255:a='110*clip(3-abs($radius-200),0,1)+22*clip(200-$radius,0,1)'[dial];
  color=white:s=64x64:r=30,trim=end_frame=1,format=rgba,
    geq=r=255:g=209:b=102:a='255*clip(26-$radius,0,1)'[dot];
  color=0xFFD166:s=1280x10:r=30:d=10[bar];
  [background][dial]overlay=740:140:format=yuv444[a];
  [a][dot]overlay=x='928+200*sin(PI*t)':y='328-200*cos(PI*t)':format=yuv444[b];
  [b][bar]overlay=x='128*t-1280':y=710:format=yuv444,
    drawtext=$font:text=LIVE:fontsize=30:x=114:y=226:box=1:boxcolor=0xE5383B:boxborderw=12,
    drawtext=$font:text=liverelay:fontsize=128:x=92:y=300,
    drawtext=$font:text='demo show · 720p · 30 fps':alpha=0.8:fontsize=34:x=102:y=450,
    drawtext=$font Mono:text='%{eif\:n\:d\:3}':fontsize=128:x=844:y=390:y_align=baseline,
    drawtext=$font:text=frame:alpha=0.8:fontsize=30:x=960-tw/2:y=420,
    format=yuv420p,split[top],scale=426:240,setsar=1[start]" \
  -map '[top]' $encoding -b:v 1100k -maxrate 1300k -bufsize 600k -g 30 demo.h264 \
  -map '[start]' $encoding -b:v 200k -maxrate 250k -bufsize 125k -g 15 demo-start.h264

# A quiet arpeggio. Each note starts as the dot passes a quarter of the dial, which shows A/V sync.
note='220*(1+mod(floor(2*t),4)/4+eq(mod(floor(2*t),4),3)/4)'
ffmpeg -y -v error -f lavfi \
  -i "aevalsrc='0.15*min(200*mod(t,0.5),1)*exp(-12*mod(t,0.5))*sin(2*PI*$note*mod(t,0.5))':s=48000:d=10" \
  -ac 2 -c:a libopus -b:a 48k -frame_duration 20 -page_duration 20000 -fflags +bitexact demo.ogg
