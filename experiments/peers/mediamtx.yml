logLevel: error
udpReadBufferSize: 4194304
rtsp: false
rtmp: false
hls: false
srt: false
webrtcAddress: 127.0.0.1:8889
webrtcEncryption: true
webrtcServerKey: ec.key
webrtcServerCert: ec.crt
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
paths:
  all_others:
