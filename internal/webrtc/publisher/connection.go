package publisher

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Socket is the part of udpio.Conn that a Publisher uses.
type Socket interface {
	udpio.Output
	Flush()
	ReadBatch(deadline time.Time) ([]udpio.Datagram, error)
	Wake()
	Close() error
}

// runConnection returns the closed Client, or nil if signaling failed.
func (p *Publisher) runConnection(ctx context.Context, options Options) (client *Client, err error) {
	err = p.callOnNetwork(ctx, func(ctx context.Context) (err error) {
		client, err = Connect(ctx, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	options.Logger.Info("WHIP session created", "origin", client.session.PeerConfig.RemoteCandidates[0].Remote, "region", client.session.Region)
	if options.OnAccepted != nil {
		options.OnAccepted(client.session)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { keepAdmissionValid(ctx, client.session, options.listURLs(), options.Logger) })
	pathChanges := make(chan struct{}, 1)
	if options.OnCue != nil || options.OnCueList != nil {
		tasks.Go(func() { p.pollCues(ctx, client.session, pathChanges) })
	}
	err = p.driveClient(ctx, client, pathChanges)
	if socket := p.socket.Swap(nil); socket == nil {
		client.Close(time.Now(), nil)
	} else {
		client.Close(time.Now(), *socket)
		(*socket).Flush()
		_ = (*socket).Close() // The connection has ended anyway.
	}
	return client, err
}

func (p *Publisher) replaceSocket() (Socket, error) {
	socket, err := p.options.Listen()
	if err != nil {
		return nil, err
	}
	if previous := p.socket.Swap(&socket); previous != nil {
		_ = (*previous).Close() // Its network may be gone.
	}
	return socket, nil
}

// driveClient runs client until ctx ends or the connection fails. It signals each possible change of address.
func (p *Publisher) driveClient(ctx context.Context, client *Client, pathChanges chan<- struct{}) error {
	socket, err := p.replaceSocket()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Wake)()
	for pathChangeCount := 0; ctx.Err() == nil; {
		select {
		case <-p.networkChanges:
			if socket, err = p.replaceSocket(); err != nil {
				return err
			}
			client.NotifyNetworkChange(time.Now())
			continue // A Wake may have gone to the previous socket.
		default:
		}
		if err := p.pollClient(client, socket, time.Now()); err != nil {
			return err
		}
		// A request that starts before the origin has answered could meet the same outage.
		if pathChangeCount < client.pathChangeCount && client.GetInputTime().After(client.renominationTime) {
			pathChangeCount = client.pathChangeCount
			select {
			case pathChanges <- struct{}{}:
			default:
			}
		}
		datagrams, err := socket.ReadBatch(client.nextPollTime)
		if err != nil {
			return err
		}
		for _, datagram := range datagrams {
			client.HandleDatagram(datagram.ReceiveTime, datagram.Path, datagram.Data)
		}
	}
	return ctx.Err()
}

func (p *Publisher) pollClient(client *Client, socket Socket, now time.Time) error {
	wasLive := len(client.layers.layers) > 0
	client.Poll(now, socket)
	socket.Flush()
	if len(client.layers.layers) == 0 || client.Err() != nil {
		return client.Err()
	}
	if p.options.OnPoll != nil {
		p.options.OnPoll(client)
	}
	if p.options.OnLive != nil && !wasLive {
		p.options.OnLive()
	}
	return nil
}
