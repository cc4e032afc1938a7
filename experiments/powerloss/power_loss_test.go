// Package powerloss checks that acknowledged redemptions survive a power cut of all three replicas. Run the
// test, cut the power while it redeems, and run it again. See journal/separate-machines.md.
package powerloss

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

var (
	storeDirectory = flag.String("store-directory", "", "directory on the disk that loses power")
	logPath        = flag.String("log", "", "file of acknowledged redemptions, on a disk that keeps power")
	duration       = flag.Duration("duration", time.Minute, "how long to redeem after the check")
)

const concurrency = 256

type ticket struct {
	Session    ids.SessionID
	Generation uint64
	Expiry     int64
}

func issueTicket(client store.TicketStore) (ticket, error) {
	issued, result := ticket{Expiry: time.Now().Add(time.Hour).Unix()}, make(chan error, 1)
	rand.Read(issued.Session[:])
	client.Issue(store.IssueRequest{Session: issued.Session, ThroughEpoch: 1, Expiry: time.Unix(issued.Expiry, 0)}, func(generation uint64, err error) {
		issued.Generation = generation
		result <- err
	})
	err := <-result
	return issued, err
}

func redeemTicket(client store.TicketStore, issued ticket, epoch ids.Epoch) error {
	expiry, result := time.Unix(issued.Expiry, 0), make(chan error, 1)
	client.Redeem(store.RedeemRequest{
		Session: issued.Session, Epoch: epoch, Generation: issued.Generation, SessionExpiry: expiry, ThroughEpoch: epoch + 1, Expiry: expiry,
	}, func(err error) { result <- err })
	return <-result
}

// countLostRedemptions requires epoch 1 to be spent and epoch 2 to be valid, because a store that had lost the
// whole session would refuse both.
func countLostRedemptions(client store.TicketStore, redeemed []ticket) int64 {
	var lostCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(16 * concurrency)
	for _, issued := range redeemed {
		group.Go(func() error {
			if !errors.Is(redeemTicket(client, issued, 1), store.ErrSpent) || redeemTicket(client, issued, 2) != nil {
				lostCount.Add(1)
			}
			return nil
		})
	}
	_ = group.Wait()
	return lostCount.Load()
}

func TestRedemptionsSurvivePowerLoss(t *testing.T) {
	if *storeDirectory == "" {
		t.Skip("needs -store-directory and -log")
	}
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := storetest.StartCluster(t, authtest.New(t).Keyring, storetest.Leaderless)
	for index := range store.ReplicaCount {
		cluster.StopReplica(index)
		cluster.Options[index].Directory = filepath.Join(*storeDirectory, strconv.Itoa(index))
	}
	for index := range store.ReplicaCount {
		cluster.StartReplica(index)
	}
	cluster.WaitUntilRecovered()
	client := cluster.StartClient(10 * time.Second)
	storetest.WaitUntil(t, "a quorum", func() bool { _, err := issueTicket(client); return err == nil })

	log, err := os.OpenFile(*logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(err)
	defer log.Close()
	content, err := os.ReadFile(*logPath)
	requireNoError(err)
	redeemed := make([]ticket, len(content)/binary.Size(ticket{}))
	_, err = binary.Decode(content, binary.BigEndian, redeemed)
	requireNoError(errors.Join(err, log.Truncate(0)))
	lostCount := countLostRedemptions(client, redeemed)
	t.Logf("%d of %d acknowledged redemptions were lost", lostCount, len(redeemed))
	if lostCount > 0 {
		t.FailNow()
	}

	var group errgroup.Group
	for range concurrency {
		group.Go(func() (err error) {
			for end := time.Now().Add(*duration); err == nil && time.Now().Before(end); {
				var issued ticket
				if issued, err = issueTicket(client); err == nil && redeemTicket(client, issued, 1) == nil {
					err = binary.Write(log, binary.BigEndian, issued)
				}
			}
			return err
		})
	}
	requireNoError(group.Wait())
}
