package showlog

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
)

// Each post of a cue's ID is its own entry, so that no copy of an old post replaces a new one. Of the posts within
// cue.MaxLifetime of each other, only the first counts. All functions here require Log.mutex.

type cueName struct{ show, id string }

// findFirstPost returns the first post of later's ID that is less than cue.MaxLifetime older than later.
func (l *Log) findFirstPost(show string, later cue.Cue) (cue.Cue, bool) {
	for _, post := range l.cuePosts[cueName{show, later.ID}] {
		if later.PostTime-post.PostTime < cue.MaxLifetime.Milliseconds() {
			return post, true
		}
	}
	return cue.Cue{}, false
}

// getIndexTime returns the time at which the index drops expired cues. Open has no region time yet.
func (l *Log) getIndexTime() time.Time {
	if l.Log == nil {
		return time.Now()
	}
	return l.RegionTime()
}

func (l *Log) addCuePost(show string, added cue.Cue) {
	posts := append(l.listOtherPosts(show, added), added)
	slices.SortFunc(posts, cue.Compare)
	l.cuePosts[cueName{show, added.ID}] = posts
	first, _ := l.findFirstPost(show, posts[len(posts)-1])
	others := slices.DeleteFunc(l.cues[show], func(other cue.Cue) bool { return other.ID == added.ID })
	l.cues[show] = cue.Merge(l.getIndexTime(), others, []cue.Cue{first})
}

func (l *Log) removeCuePost(show string, removed cue.Cue) {
	name := cueName{show, removed.ID}
	if l.cuePosts[name] = l.listOtherPosts(show, removed); len(l.cuePosts[name]) == 0 {
		delete(l.cuePosts, name)
	}
	if len(cue.Merge(l.getIndexTime(), l.cues[show], nil)) == 0 {
		delete(l.cues, show)
	}
}

// listOtherPosts returns the posts of post's ID that differ from it in their times or data.
func (l *Log) listOtherPosts(show string, post cue.Cue) []cue.Cue {
	posts := slices.Clone(l.cuePosts[cueName{show, post.ID}])
	return slices.DeleteFunc(posts, func(other cue.Cue) bool { return cue.Compare(other, post) == 0 })
}
