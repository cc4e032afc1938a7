package audience

import (
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// cell is one group of viewers of one link class and region, who share a downlink.
type cell struct {
	region, classIndex int
	bottleneck         *link.Bottleneck
	viewerCount        int
}

// cellTable holds the cells of all workers.
type cellTable struct {
	mutex sync.Mutex
	cells []*cell
}

// enterCell puts the viewer into the first cell with capacity, and returns its queue. It returns nil for a link
// class without cells.
func (v *viewer) enterCell(classIndex int) *link.Bottleneck {
	v.leaveCell()
	definition, table := v.Scenario.Links[classIndex].Cell, &v.cellTable
	if definition.Viewers == 0 {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	index := slices.IndexFunc(table.cells, func(c *cell) bool {
		return c.region == v.record.Region && c.classIndex == classIndex && c.viewerCount < definition.Viewers
	})
	if index < 0 {
		index = len(table.cells)
		bottleneck := definition.DrawBottleneck(v.startTime, v.newRandom(streamCell, index))
		table.cells = append(table.cells, &cell{region: v.record.Region, classIndex: classIndex, bottleneck: bottleneck})
	}
	v.cell = table.cells[index]
	v.cell.viewerCount++
	return v.cell.bottleneck
}

func (v *viewer) leaveCell() {
	if v.cell == nil {
		return
	}
	v.cellTable.mutex.Lock()
	defer v.cellTable.mutex.Unlock()
	v.cell.viewerCount--
	v.cell = nil
}

func (a *Audience) finishCells(run *record.Run) {
	for _, c := range a.cellTable.cells {
		run.Bottlenecks = append(run.Bottlenecks, record.Bottleneck{
			Kind:       scenario.BottleneckCell,
			Region:     c.region,
			Link:       c.classIndex,
			Interval:   record.Interval{End: record.Never},
			LoadRatios: c.bottleneck.LoadRatios(),
		})
	}
}
