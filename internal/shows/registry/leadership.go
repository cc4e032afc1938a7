package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	tickInterval = 100 * time.Millisecond
	// suspicionTimeout is the time without a heartbeat after which a source yields, if its media is missing too.
	suspicionTimeout = 1250 * time.Millisecond
	// confirmationTimeout is how long after its arrival a change of cues waits for the origin.
	confirmationTimeout = 500 * time.Millisecond
	// minPause is the gap between two ticks that counts as a pause of this process.
	minPause = time.Second
	// maxApplyLag is the lag beyond which the backend's commands get 429. The accepted ones then still meet their deadlines.
	maxApplyLag = 250 * time.Millisecond
)

// leadership is what the leader knows beyond the log: heartbeats, streams and lent events. Service.mutex guards it.
type leadership struct {
	*Service
	ctx context.Context
	// startTime is that of the election, or of the latest return from a pause. Silence before it proves nothing.
	startTime, tickTime time.Time
	links               map[state.SessionID]*link
	// cueIndex counts the confirmations.
	cueIndex uint64
	lender   lender
	// pacer has the clients with a spareKey.
	pacer pacer
	// spareOffers maps each servedClient.spareKey to its *redundantStream.
	spareOffers sync.Map
}

// link outlasts the streams of one session.
type link struct {
	heartbeatTime time.Time
	client        *servedClient
	// confirmations are in the order of their indexes.
	confirmations []*confirmation
}

// confirmation is a reply that waits until the origin has the show's cues.
type confirmation struct {
	index  uint64
	show   string
	client *servedClient
	reply  reply
	timer  *time.Timer
}

// servedClient is one stream.
type servedClient struct {
	stream        *redundantStream
	isRemoved     bool
	roundTripTime time.Duration
	// spareKey is empty until the stream has carried a post or its confirmation.
	spareKey string
	session  state.SessionID
	wake     signal
	// output collects the next message. Its decisions are made when it is sent, so a slow client gets only the latest.
	output       leaderMessage
	changedShows map[string]bool
	borrower
}

func newLeadership(ctx context.Context, service *Service) *leadership {
	now := time.Now()
	return &leadership{Service: service, ctx: ctx, startTime: now, tickTime: now, links: map[state.SessionID]*link{}, lender: newLender()}
}

func (l *leadership) run() {
	periodic.Run(l.ctx, tickInterval, func() {
		for _, command := range l.listDueCommands(l.GetTime()) {
			l.submitCommand(state.Encode(command), nil)
		}
	})
}

// listDueCommands visits the sessions and the shows with a waiting publisher, and never all shows.
func (l *leadership) listDueCommands(registryTime time.Time) (commands []state.Command) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.tickTime) >= minPause {
		l.startTime = now
	}
	l.tickTime = now
	l.lendEvents(now)
	isSilent := func(id state.SessionID, timeout time.Duration) bool {
		return now.Sub(l.startTime) >= timeout && (l.links[id] == nil || now.Sub(l.links[id].heartbeatTime) >= timeout)
	}
	for _, suspicion := range l.state.ListSuspicions() {
		if isSilent(suspicion.Session, suspicionTimeout) {
			commands = append(commands, state.Command{Suspect: &suspicion})
		}
	}
	for id, session := range l.state.Sessions {
		if session.Node.LossTime == 0 && isSilent(id, state.SessionTimeout) {
			// A standby that was lost together with the source must not go live until its own session expires.
			for _, successor := range l.state.ListSuccessors(id) {
				if isSilent(successor.Session, suspicionTimeout) {
					commands = append(commands, state.Command{Suspect: &successor})
				}
			}
			commands = append(commands, state.Command{ExpireSession: id})
		}
	}
	for id, link := range l.links {
		if link.client == nil && now.Sub(link.heartbeatTime) >= state.SessionTimeout && len(link.confirmations) == 0 {
			delete(l.links, id)
		}
	}
	// A show must not end before the relays have had the time to report to this leader.
	if now.Sub(l.startTime) >= state.SessionTimeout && l.state.IsDeadlineDue(registryTime.UnixMicro()) {
		commands = append(commands, state.Command{AdvanceTime: true})
	}
	return commands
}

// submitCommand passes the result to done, which may be nil, and runs with mutex.
func (l *leadership) submitCommand(command []byte, done func(*appliedCommand)) {
	l.group.Submit(command, func(result any, err error) {
		applied, _ := result.(*appliedCommand)
		if err != nil {
			applied = &appliedCommand{Effects: state.Effects{Refusal: convertError(err)}}
		}
		l.mutex.LockWithPriority()
		defer l.mutex.Unlock()
		if applied.Refusal == nil {
			l.handleEffects(applied)
		}
		if done != nil {
			done(applied)
		}
	})
}

func convertError(err error) *state.Refusal {
	if errors.Is(err, consensus.ErrOverloaded) {
		return &state.Refusal{Status: http.StatusTooManyRequests, Message: "registry: " + err.Error()}
	}
	return &state.Refusal{Status: http.StatusServiceUnavailable, Message: "registry: " + err.Error()}
}

func (l *leadership) handleEffects(applied *appliedCommand) {
	for _, show := range applied.ChangedShows {
		sessions := l.state.ListSessions(show)
		if applied.Reports != nil {
			sessions = append(sessions, applied.Reports.Session)
		}
		for _, id := range sessions {
			if link := l.links[id]; link != nil && link.client != nil {
				link.client.changedShows[show] = true
				link.client.wake.raise()
			}
		}
	}
	// These two commands overrule a relay. If it is alive, it reports everything again on its next stream.
	overruled := applied.ExpireSession
	if applied.Suspect != nil {
		overruled = applied.Suspect.Session
	}
	if link := l.links[overruled]; link != nil && link.client != nil {
		go link.client.stream.Close()
	}
	l.lendEvents(time.Now())
}

func (l *leadership) serveClient(stream *redundantStream) {
	ctx, client := stream.ctx, &servedClient{stream: stream, wake: make(signal, 1), changedShows: map[string]bool{}}
	defer l.removeClient(client)
	client.wake.raise()
	go sendMessages(ctx, stream, client.wake, func() (leaderMessage, time.Duration) {
		message := l.takeOutput(client)
		return message, message.SendInterval
	})
	for encoded, err := stream.Receive(); err == nil; encoded, err = stream.Receive() {
		var message clientMessage
		if err := state.Decode(encoded, &message); err != nil {
			l.options.Logger.Warn("a client of the registry has sent an invalid message", "error", err)
			return
		}
		if l.recordMessage(client, &message); len(message.Delivered) > 0 {
			l.acknowledgeEvents(message.Delivered)
		}
		now := l.GetTime().UnixMicro()
		for _, request := range message.Requests {
			l.handleRequest(ctx, now, client, request)
		}
	}
}

func (l *leadership) takeOutput(client *servedClient) leaderMessage {
	now := l.GetTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	message := client.output
	client.output = leaderMessage{}
	message.Time, message.PendingEventCount = now.UnixMicro(), l.state.GetStatistics().PendingEventCount
	message.SessionCount = len(l.state.Sessions)
	message.SendInterval = l.pacer.computeInterval(computeWeight(client.roundTripTime))
	for show := range client.changedShows {
		message.Decisions = append(message.Decisions, l.state.MakeDecision(show, client.session))
	}
	if link := l.links[client.session]; link != nil && link.client == client && len(link.confirmations) > 0 && len(message.Decisions) > 0 {
		message.CueIndex = l.cueIndex
	}
	clear(client.changedShows)
	return message
}

// recordMessage handles all of message but its requests, and the acknowledgements for the log.
func (l *leadership) recordMessage(client *servedClient, message *clientMessage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if message.IsPing {
		client.output.IsPong = true
		client.wake.raise()
	}
	if client.spareKey != "" {
		l.pacer.totalWeight += computeWeight(message.RoundTripTime) - computeWeight(client.roundTripTime)
	}
	client.roundTripTime = message.RoundTripTime
	if client.session == 0 && message.Session != 0 {
		l.attachClient(client, message.Session)
	}
	if link := l.links[client.session]; link != nil {
		link.heartbeatTime = now
		for len(link.confirmations) > 0 && link.confirmations[0].index <= message.CueIndex {
			link.finishConfirmation(link.confirmations[0], "")
		}
	}
	l.settleEvents(now, client, message)
}

func (l *leadership) getLink(id state.SessionID) *link {
	if l.links[id] == nil {
		l.links[id] = &link{}
	}
	return l.links[id]
}

func (l *leadership) attachClient(client *servedClient, id state.SessionID) {
	link := l.getLink(id)
	if link.client != nil {
		go link.client.stream.Close()
	}
	link.client, client.session = client, id
	for _, waiting := range link.confirmations {
		client.changedShows[waiting.show] = true
	}
}

func (l *leadership) removeClient(client *servedClient) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if link := l.links[client.session]; link != nil && link.client == client {
		link.client = nil
	}
	if client.isRemoved = true; client.spareKey != "" {
		l.pacer.removeClient(computeWeight(client.roundTripTime))
		l.spareOffers.Delete(client.spareKey)
	}
	l.removeBorrower(time.Now(), client)
}

// addCueClient offers a spare, which only the clients that cues pass need. client may be nil.
func (l *leadership) addCueClient(client *servedClient) {
	if client == nil || client.spareKey != "" || client.isRemoved {
		return
	}
	l.pacer.addClient(computeWeight(client.roundTripTime))
	key := rand.Text()
	client.spareKey, client.output.SpareKey = key, key
	l.spareOffers.Store(key, client.stream)
}

func (c *servedClient) sendReply(answer reply) {
	c.output.Replies = append(c.output.Replies, answer)
	c.wake.raise()
}

func (l *leadership) handleRequest(ctx context.Context, now int64, client *servedClient, request request) {
	answer, arrivalTime := reply{ID: request.ID}, time.Now()
	switch {
	case request.Deadline != 0 && now >= request.Deadline: // The caller has given up, and may have sent a later command.
	case request.Command == nil:
		go func() {
			err := l.group.ReadIndex(ctx)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			switch {
			case err != nil:
				answer.Refusal = convertError(err)
			case request.Limit > 0:
				answer.Shows = l.state.ListShows(request.Show, min(request.Limit, MaxPageSize))
			default:
				answer.Shows = []state.ShowInfo{l.state.GetShowInfo(request.Show)}
			}
			client.sendReply(answer)
		}()
	case request.Deadline != 0 && l.group.MeasureApplyLag() > maxApplyLag: // Reports have no deadline.
		l.mutex.Lock()
		defer l.mutex.Unlock()
		answer.Refusal = convertError(consensus.ErrOverloaded)
		client.sendReply(answer)
	default:
		l.submitCommand(request.Command, func(applied *appliedCommand) {
			switch answer.Refusal = applied.Refusal; {
			case answer.Refusal != nil:
			case applied.PostCue != nil || applied.DeleteCue != "":
				l.awaitConfirmation(&confirmation{show: applied.Show, client: client, reply: answer}, arrivalTime)
				return
			case applied.Patch != nil:
				answer.Shows = []state.ShowInfo{l.state.GetShowInfo(applied.Show)}
			}
			client.sendReply(answer)
		})
	}
}

// awaitConfirmation follows the handleEffects that has scheduled the origin's decision.
func (l *leadership) awaitConfirmation(waiting *confirmation, arrivalTime time.Time) {
	source, region := l.state.FindOrigin(waiting.show)
	if source == 0 {
		waiting.reply.UnconfirmedRegion = region
		waiting.client.sendReply(waiting.reply)
		return
	}
	link := l.getLink(source)
	l.addCueClient(link.client)
	l.addCueClient(waiting.client)
	l.cueIndex++
	waiting.index, link.confirmations = l.cueIndex, append(link.confirmations, waiting)
	waiting.timer = time.AfterFunc(confirmationTimeout-time.Since(arrivalTime), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		link.finishConfirmation(waiting, region)
	})
}

func (k *link) finishConfirmation(waiting *confirmation, unconfirmedRegion string) {
	switch index := slices.Index(k.confirmations, waiting); index {
	case -1:
		return
	case 0:
		k.confirmations = k.confirmations[1:]
	default:
		k.confirmations = slices.Delete(k.confirmations, index, index+1)
	}
	waiting.timer.Stop()
	waiting.reply.UnconfirmedRegion = unconfirmedRegion
	waiting.client.sendReply(waiting.reply)
}
