package media

import (
	"slices"
	"time"
)

// liveCopyDuration is how long a frame's packetizations are in use for viewers at the live position and their repairs.
const liveCopyDuration = time.Second

// TrimStreams frees memory until streams use at most maxSize bytes, all copies of their frames included, and returns
// what they then use. It first releases the packetizations of older frames, which can be computed again. Then the
// largest tracks lose their oldest frames. Every track keeps its newest frame.
func TrimStreams(streams []*Stream, maxSize int) int {
	trackSizes, totalSize := measureTracks(streams, func(*trackCache) {})
	if totalSize > maxSize {
		trackSizes, totalSize = measureTracks(streams, (*trackCache).releaseOlderCopies)
	}
	if totalSize <= maxSize {
		return totalSize
	}
	// Tracks within an equal share stay whole, and the others divide the remainder.
	slices.Sort(trackSizes)
	for trackSizes[0] <= maxSize/len(trackSizes) {
		maxSize -= trackSizes[0]
		trackSizes = trackSizes[1:]
	}
	_, totalSize = measureTracks(streams, func(cache *trackCache) {
		for cache.size() > maxSize/len(trackSizes) && cache.queue.Len() > 1 {
			oldest := cache.getFrame(cache.queue.At(0).position)
			cache.evictOldest()
			cache.copies.releaseCopies(func(frame *Frame) bool { return frame == oldest })
		}
	})
	return totalSize
}

// measureTracks calls trim on each track, and returns the sizes afterwards.
func measureTracks(streams []*Stream, trim func(*trackCache)) (trackSizes []int, totalSize int) {
	for _, stream := range streams {
		stream.mutex.Lock()
		for track := range stream.tracks {
			if cache := stream.tracks[track].Load(); cache != nil {
				trim(cache)
				size := cache.size()
				trackSizes = append(trackSizes, size)
				totalSize += size
			}
		}
		stream.mutex.Unlock()
	}
	return trackSizes, totalSize
}

func (c *trackCache) size() int { return TrackOverhead + c.memorySize + int(c.copies.size.Load()) }

func (c *trackCache) releaseOlderCopies() {
	latest := c.latest.Load()
	c.copies.releaseCopies(func(frame *Frame) bool { return getCaptureInterval(frame, latest) > liveCopyDuration })
}
