package media

import "slices"

// TrimStreams evicts frames until streams hold at most maxByteCount of frame data, and returns what they
// then hold. The largest tracks lose their oldest frames first, and every track keeps its newest frame.
func TrimStreams(streams []*Stream, maxByteCount int) (byteCount int) {
	var sizes []int
	visitTracks(streams, func(cache *trackCache) {
		sizes = append(sizes, cache.byteCount)
		byteCount += cache.byteCount
	})
	if byteCount <= maxByteCount {
		return byteCount
	}
	// Tracks within an equal share stay whole, and the others divide the remainder.
	slices.Sort(sizes)
	for sizes[0] <= maxByteCount/len(sizes) {
		maxByteCount, sizes = maxByteCount-sizes[0], sizes[1:]
	}
	byteCount = 0
	visitTracks(streams, func(cache *trackCache) {
		for cache.byteCount > maxByteCount/len(sizes) && len(cache.queue) > 1 {
			cache.evictOldest()
		}
		byteCount += cache.byteCount
	})
	return byteCount
}

func visitTracks(streams []*Stream, visit func(*trackCache)) {
	for _, stream := range streams {
		stream.mutex.Lock()
		for track := range stream.tracks {
			if cache := stream.tracks[track].Load(); cache != nil {
				visit(cache)
			}
		}
		stream.mutex.Unlock()
	}
}
