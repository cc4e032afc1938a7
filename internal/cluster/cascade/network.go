package cascade

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// NewManager returns a Manager that already answers other relays' messages. Call Run next.
func NewManager(options Options) *Manager { return newManager(options, &socketNetwork{options}) }

// socketNetwork gives each upstream a goroutine and a UDP socket, which its links share.
type socketNetwork struct{ options Options }

func (n *socketNetwork) openSession(now time.Time, config sessionConfig) parentSession {
	// The keyring has validated its root keys. With a nil Trust the Engine would stop with an error.
	trust, _ := viewer.NewTrust(n.options.Keyring.GetRootKeys())
	return viewer.New(now, viewer.Config{
		Regions: [][]netip.AddrPort{{config.address}}, Trust: trust, Show: config.show, Token: config.token,
		Seed: rand.Uint64(), OnFrame: config.onFrame,
		Node: &viewer.NodeOptions{SignJoin: n.options.Keyring.SignNodeMessage, Stream: config.stream},
	})
}

func (n *socketNetwork) driveUpstream(ctx context.Context, u *upstream) error {
	conn, err := udpio.Listen(udpio.Options{Address: netip.AddrPortFrom(n.options.LocalAddress, 0)})
	if err != nil {
		return err
	}
	defer conn.Close()
	err = udpio.Drive(ctx, conn, u)
	u.closeAllLinks(time.Now(), conn)
	conn.Flush()
	return err
}

func (n *socketNetwork) callAnnounce(ctx context.Context, address string, request announceRequest) (struct{}, error) {
	return rpc.Call[announceRequest, struct{}](ctx, n.options.RPCClient, address, announcePath, request)
}

func (n *socketNetwork) callTransit(ctx context.Context, address string, request transitRequest) (candidate, error) {
	return rpc.Call[transitRequest, candidate](ctx, n.options.RPCClient, address, transitPath, request)
}
