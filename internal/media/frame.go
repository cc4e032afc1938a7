// Package media holds a show's frames: the unit that origins number, relays cache and viewers play.
package media

import "time"

// Track identifies one sequence of frames within a show.
type Track uint8

// The tracks of a show. Video renditions are in no particular order of bitrate.
const (
	AudioTrack      Track = 0
	FirstVideoTrack Track = 1
	LastVideoTrack  Track = 4
	// HeartbeatTrack carries the empty frames that an origin numbers while its host is silent.
	HeartbeatTrack Track = 5
)

// TrackCount is the number of tracks.
const TrackCount = 6

// IsVideo reports whether the track is a video rendition.
func (t Track) IsVideo() bool { return t >= FirstVideoTrack && t <= LastVideoTrack }

// MaxFrameSize is the largest Frame.Data in bytes.
const MaxFrameSize = 2 << 20

// Generation identifies one connection of a show's host. It is the origin's Unix time in
// milliseconds when the connection became active, raised above every position that the origin knows.
type Generation uint64

// Position numbers the frames of a track, identically on every relay, and fits in 48 bits. The first
// frame of a generation has Position(generation) and each later frame adds 1. Positions also increase across
// generations while any relay remembers the previous one. Era covers the other case.
type Position uint64

// Frame is one H.264 access unit, one Opus packet or one heartbeat. It is immutable once it is in a
// Stream. Its size is a multiple of a cache line on 64-bit platforms, so one line has all fields up to Data.
type Frame struct {
	Track Track
	// Keyframe is true if the frame decodes alone: an IDR with its SPS and PPS, and every frame of
	// the audio and heartbeat tracks.
	Keyframe bool
	// Timestamp is the host's RTP timestamp: 90 kHz for video and 48 kHz for audio. Its offset
	// differs between tracks and generations.
	Timestamp  uint32
	Generation Generation
	Position   Position
	// CaptureTime is the Unix time in microseconds on one clock for all tracks of a generation.
	CaptureTime int64
	// Data is Annex B for video.
	Data []byte
	// ArrivalTime is when this process had the whole frame.
	ArrivalTime time.Time

	// Chunks, Parity and RTPPayloads hold the packetizations that all viewers share.
	Chunks, Parity, RTPPayloads Packetization

	// copies.mutex also guards eraFrame, the shared result of InEra. original is set in every such result.
	copies             copyAccount
	eraFrame, original *Frame
}

// Clone returns a frame that shares Data, and is in no Stream.
func (f *Frame) Clone() *Frame {
	return &Frame{
		Track: f.Track, Keyframe: f.Keyframe, Generation: f.Generation, Position: f.Position,
		Timestamp: f.Timestamp, CaptureTime: f.CaptureTime, Data: f.Data, ArrivalTime: f.ArrivalTime,
	}
}
