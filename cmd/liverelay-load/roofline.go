package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/liverelay/liverelay/internal/loadtest/roofline"
)

const rooflinePacketCount = 500_000

type rooflineCommand struct {
	Layout roofline.Layout `enum:"same-core,other-core,socket-per-viewer" default:"same-core" help:"How the viewers receive: ${enum}."`
}

func (c *rooflineCommand) Run(ctx context.Context) error {
	for _, segmentCount := range []int{1, 4, 7, 14, 28} {
		cost, err := roofline.MeasureCost(c.Layout, segmentCount, rooflinePacketCount)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		fmt.Printf("%2d packets per GSO send: encrypt %4.0f ns, send %4.0f ns, %4.0f viewers per core\n",
			segmentCount, cost.EncryptNanoseconds, cost.SendNanoseconds, cost.GetViewersPerCore())
	}
	return nil
}
