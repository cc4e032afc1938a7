package webrtc

import (
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// A browser's first ICE check can be a replay. So a join with a pass stays pending until DTLS has proved the
// certificate that its ufrag names: it has no slot, gets no media and does not count toward the session limit.
// A refusal is a STUN error, which fails the browser's connection. Scripts cannot read it, so a POST gets the reason (P7).

const (
	// maxPendingJoinCount limits the DTLS state of pending joins to about 100 MB.
	maxPendingJoinCount = 2048
	// maxPendingJoinsPerPass keeps one viewer from using up that limit.
	maxPendingJoinsPerPass = 4
)

var allPassResults = []pass.Result{
	pass.ResultAccepted, pass.ResultInvalid, pass.ResultExpired, pass.ResultRevoked, pass.ResultNoCapacity,
	pass.ResultReplayed,
}

// pendingJoinCounter enforces the limits on pending joins. It is safe for concurrent use.
type pendingJoinCounter struct {
	mutex        sync.Mutex
	totalCount   int
	countsByPass map[pendingJoinKey]int
}

// pendingJoinKey includes the show, because one pass joins a show and all its guests at once.
type pendingJoinKey struct {
	pass [pass.Size]byte
	show string
}

// addJoin returns false at a limit.
func (c *pendingJoinCounter) addJoin(join *signaling.PassJoin) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := pendingJoinKey{join.Pass, join.Show}
	if c.totalCount == maxPendingJoinCount || c.countsByPass[key] == maxPendingJoinsPerPass {
		return false
	}
	c.totalCount++
	c.countsByPass[key]++
	return true
}

func (c *pendingJoinCounter) removeJoin(join *signaling.PassJoin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := pendingJoinKey{join.Pass, join.Show}
	c.totalCount--
	c.countsByPass[key]--
	if c.countsByPass[key] == 0 {
		delete(c.countsByPass, key)
	}
}

// startPassJoin returns a pending session on owner, or nil unless check carries a usable pass.
func (s *Server) startPassJoin(now time.Time, owner *shard.Shard, path udpio.Path, check *peer.Check) *session {
	join := signaling.ParsePassJoin(check.LocalUfrag)
	if join == nil {
		return nil
	}
	pending, result := s.admitPassJoin(now, owner, path, check, join)
	s.passResults[result].Inc()
	return pending
}

func (s *Server) admitPassJoin(
	now time.Time, owner *shard.Shard, path udpio.Path, check *peer.Check, join *signaling.PassJoin,
) (*session, pass.Result) {
	opened, secret, err := pass.OpenForJoin(
		s.options.Keyring, s.options.Tokens, join.Pass[:], join.Show, s.group.GetWallTime(), s.group.Cascade.Routes().FindLiveParent)
	if errors.Is(err, pass.ErrExpired) {
		return nil, pass.ResultExpired
	}
	local := signaling.DerivePassCredentials(secret, check.LocalUfrag)
	if err != nil || !check.VerifyIntegrity(local.Password) {
		return nil, pass.ResultInvalid
	}
	if isSpent := s.spentKeys.Lookup(signaling.DeriveSessionKey(local.Ufrag)); isSpent {
		return nil, pass.ResultReplayed
	}
	refuseJoin := func(result pass.Result) (*session, pass.Result) {
		udpio.WriteDatagram(owner.Conn(), path, check.BuildRefusal(local.Password, s.isQueueFull()))
		return nil, result
	}
	switch s.admitSession(shard.KindWHEP, admission.NeedJoin, join.Show, &opened.Identity) {
	case control.StatusOK:
	case control.StatusRetryAfter:
		return refuseJoin(pass.ResultNoCapacity)
	default:
		return refuseJoin(pass.ResultRevoked)
	}
	certificate, err := s.regionalCertificates.FindCertificate(s.options.Keyring, join.Pass[:], secret)
	if err != nil {
		return nil, pass.ResultInvalid
	}
	if hasCapacity := s.pendingJoins.addJoin(join); !hasCapacity {
		return refuseJoin(pass.ResultNoCapacity)
	}
	pending := s.newSession(owner, shard.KindWHEP, join.Show, local)
	if isFirst := s.routes.addKey(pending); !isFirst { // Another shard has just received the same ufrag.
		s.pendingJoins.removeJoin(join)
		return nil, pass.ResultReplayed
	}
	pending.passJoin, pending.limits, pending.isBaselineOnly = join, join.GetLimits(), join.IsBaselineOnly()
	// The ICE password stands for the token, which the relay never sees (P5).
	opened.Identity.TokenHash = sha256.Sum256([]byte(local.Password))
	pending.AssignIdentity(opened.MakeSessionIdentity(opened.Identity))
	config := pending.newPeerConfig()
	config.DTLSClient = true
	config.Certificate = certificate
	config.RemoteFingerprint = peer.FormatFingerprint(join.CertificateDigest)
	config.PinsPath = true
	pending.transport = peer.New(now, config)
	pending.AttachFeed(s.group.Cascade.AcquireForJoin(join.Show))
	return pending, pass.ResultAccepted
}

// finishPassJoin opens a pending session whose handshake is complete, or closes it.
func (s *session) finishPassJoin(now time.Time) {
	group := s.server.group
	status := group.Admission.Admit(admission.Request{Role: admission.RoleViewer, Show: s.Show, Identity: &s.Identity})
	if status != control.StatusOK {
		s.Close(now, status)
		return
	}
	if hasSlot := s.AcquireSlot(); !hasSlot {
		s.Close(now, control.StatusRetryAfter)
		return
	}
	s.server.pendingJoins.removeJoin(s.passJoin)
	s.Open(group.Cascade.Acquire(s.Show))
	s.RecordPriorAge(s.passJoin.GetPriorAge())
	s.recordConnection()
	s.mediaStartDeadline = now
	if s.passJoin.GetStartMode() == signaling.StartAtNextKeyframe {
		s.mediaStartDeadline = now.Add(maxKeyframeWait)
	}
}

// pollPassJoin advances a session that has no sender yet, and returns when to call it again.
func (s *session) pollPassJoin(now time.Time) time.Time {
	if s.State() == shard.StatePending && s.transport.IsConnected() {
		s.finishPassJoin(now)
	}
	if !s.hasConnected {
		return time.Time{}
	}
	if now.Before(s.mediaStartDeadline) && !hasLiveKeyframe(now, s.Feed().Stream) {
		return s.mediaStartDeadline
	}
	s.transport.SetEndpoint(s.startSending(now, signaling.NewPassParameters()))
	return s.pollTransport(now)
}

// releasePassJoin runs when the session ends. A browser's checks go on until its consent expires, and must not
// start the session again.
func (s *session) releasePassJoin(now time.Time) {
	if !s.hasConnected {
		s.server.pendingJoins.removeJoin(s.passJoin)
	}
	s.server.spentKeys.Add(now, s.key, true, now.Add(peer.ConsentTimeout))
}
