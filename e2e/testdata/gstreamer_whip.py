#!/usr/bin/python3
"""Publishes a GStreamer pipeline that ends in "webrtcbin name=webrtc". Usage: URL TOKEN PIPELINE.

Without arguments it only checks that the GStreamer bindings are installed.
"""
import sys
import urllib.request

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import GLib, Gst, GstSdp, GstWebRTC


def negotiate_session(webrtc):
    for pad in webrtc.sinkpads:  # webrtcbin retransmits nothing by default.
        pad.get_property("transceiver").set_property("do-nack", True)
    promise = Gst.Promise.new()
    webrtc.emit("create-offer", None, promise)
    promise.wait()
    reply = promise.get_reply()
    offer = reply.get_value("offer")
    webrtc.emit("set-local-description", offer, None)
    headers = {"Authorization": "Bearer " + sys.argv[2], "Content-Type": "application/sdp"}
    with urllib.request.urlopen(urllib.request.Request(sys.argv[1], offer.sdp.as_text().encode(), headers)) as response:
        _, answer = GstSdp.SDPMessage.new_from_text(response.read().decode())
    webrtc.emit("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, answer), None)


if len(sys.argv) > 1:
    Gst.init(None)
    pipeline = Gst.parse_launch(sys.argv[3])
    pipeline.get_by_name("webrtc").connect("on-negotiation-needed", lambda webrtc: GLib.idle_add(negotiate_session, webrtc))
    pipeline.set_state(Gst.State.PLAYING)
    GLib.MainLoop().run()
