// Package showlog keeps what the backend has been promised about each show: its events and its cues.
//
// It is a replicated.Log like the revocations. Stores and the gateways that send webhooks hold a copy, and so do the
// peers through which other regions' stores read it. Other nodes call the stores. journal/show-log.md gives the
// reasons.
package showlog

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Log is a node's copy of the show log, with an index by show. It is safe for concurrent use.
type Log struct {
	*replicated.Log[Key, Entry]
	storeAddresses []string
	rpcClient      *rpc.Client

	announcedRecords announcedRecords

	// mutex is taken after that of the replicated.Log.
	mutex sync.Mutex
	// latestEvents maps each show to its event with the highest sequence. openShows omits the shows that have ended.
	latestEvents, openShows map[string]*Event
	undeliveredEvents       map[Key]Entry
	// ends maps each show to its events of control.ShowStateEnded, by sequence.
	ends map[string]map[uint64]*Event
	// cues maps each show to its cues, oldest first. Each addition removes the expired ones.
	cues map[string][]cue.Cue
	// cuePosts holds the posts of each ID, oldest first, including the expired ones.
	cuePosts map[cueName][]cue.Cue
	// fetchedCues holds the unexpired cues that a CueFollower on this node has received.
	fetchedCues map[string][]cue.Cue
	// reservations maps each show to the cues that this store has allowed and does not hold yet.
	reservations  map[string][]reservation
	nextSweepTime time.Time
}

// Open returns a Log with the entries in options.Directory. Call Run next.
func Open(options replicated.Options) (l *Log, err error) {
	l = &Log{
		storeAddresses: options.StoreAddresses, rpcClient: options.RPCClient,
		latestEvents: map[string]*Event{}, openShows: map[string]*Event{}, undeliveredEvents: map[Key]Entry{},
		cues: map[string][]cue.Cue{}, reservations: map[string][]reservation{},
		cuePosts: map[cueName][]cue.Cue{}, fetchedCues: map[string][]cue.Cue{}, ends: map[string]map[uint64]*Event{},
	}
	l.announcedRecords.open(options)
	schema := replicated.Schema[Entry]{Name: "shows", OnMerge: l.addToIndex, OnRemove: l.removeFromIndex}
	if l.Log, err = replicated.Open(schema, options); err != nil {
		return nil, err
	}
	return l, nil
}

// RegisterHandlers serves the log to other nodes on the node RPC server.
func (l *Log) RegisterHandlers(mux *http.ServeMux) {
	l.Log.RegisterHandlers(mux)
	rpc.Handle(mux, reservePath, l.handleReserve)
	rpc.Handle(mux, releasePath, l.handleRelease)
	rpc.Handle(mux, listCuesPath, l.handleListCues)
	rpc.Handle(mux, listCueShowsPath, l.handleListCueShows)
	rpc.Handle(mux, origin.StoreRecordsPath, l.announcedRecords.handleAnnouncements)
	rpc.Handle(mux, savedRecordsPath, l.announcedRecords.handleSavedRecords)
}

func (l *Log) addToIndex(entry Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	show, event := entry.Show, entry.Event
	if entry.Cue != nil {
		l.addCuePost(show, *entry.Cue)
		return
	}
	l.undeliveredEvents[entry.Key()] = entry
	if event.Stage == StageDelivered {
		delete(l.undeliveredEvents, entry.Key())
	}
	if event.State == control.ShowStateEnded {
		if l.ends[show] == nil {
			l.ends[show] = map[uint64]*Event{}
		}
		l.ends[show][event.Sequence] = event
	}
	if latest := l.latestEvents[show]; latest == nil || event.Sequence >= latest.Sequence {
		l.latestEvents[show] = event
		l.openShows[show] = event
		if event.State == control.ShowStateEnded {
			delete(l.openShows, show)
		}
	}
}

func (l *Log) removeFromIndex(entry Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	show := entry.Show
	if entry.Cue != nil {
		l.removeCuePost(show, *entry.Cue)
		return
	}
	delete(l.undeliveredEvents, entry.Key())
	delete(l.ends[show], entry.Event.Sequence)
	if len(l.ends[show]) == 0 {
		delete(l.ends, show)
	}
	if l.latestEvents[show] == entry.Event {
		delete(l.latestEvents, show)
		delete(l.openShows, show)
	}
}

// FindLatestEvent returns the event of show with the highest sequence, or nil if there is none or it has expired.
func (l *Log) FindLatestEvent(now time.Time, show string) *Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if event := l.latestEvents[show]; event != nil && !event.IsExpired(now) {
		return event
	}
	return nil
}

// ListEnds returns the events of show that have control.ShowStateEnded.
func (l *Log) ListEnds(show string) []*Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.ends[show]))
}

// ListShows returns the shows that have an event.
func (l *Log) ListShows() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.latestEvents))
}

// ListOpenShows returns the shows whose latest event is not an end.
func (l *Log) ListOpenShows() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.openShows))
}

// ListProvisionalEnds returns the shows whose latest event IsProvisional.
func (l *Log) ListProvisionalEnds() (shows []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for show, event := range l.latestEvents {
		if event.IsProvisional {
			shows = append(shows, show)
		}
	}
	return shows
}

// ListUndeliveredEvents returns the unexpired events that the backend has not confirmed.
func (l *Log) ListUndeliveredEvents(now time.Time) []Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := slices.Collect(maps.Values(l.undeliveredEvents))
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Event.IsExpired(now) })
}
