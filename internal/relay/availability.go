package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/support/metric"
)

// Availability returns whom the relay serves, and how many more viewers it invites.
func (r *Relay) Availability() (value availability.Value, spareCapacity int) {
	return r.group.Admission.Availability(), r.group.Admission.SpareCapacity()
}

// publishLoad must be called every membership.LoadGossipInterval.
func (r *Relay) publishLoad() {
	load := membership.Load{
		ViewerCount: r.viewerCount(), PublisherCount: r.group.Admission.Slots(admission.RoleHost).UsedCount(),
		PublisherCapacity: r.group.Admission.UpdatePublisherCapacity(r.measureCPUShare()), Availability: r.group.Admission.Availability(),
		Lag: r.group.Lag.GetLag(time.Now()),
	}
	r.members.UpdateSelf(func(self *membership.Member) { self.Load = load })
}

func (r *Relay) registerAvailabilityMetrics(factory metric.Factory) {
	controller, capacity := r.group.Admission, r.members.GetSelf().Capacity
	factory.AddStateFunc("liverelay_availability", "1 for the relay's present state and its reason.",
		[]string{"state", "reason"}, func() []string {
			value := controller.Availability()
			return []string{value.State.String(), value.Reason.String()}
		})
	factory.AddGaugeFunc("liverelay_spare_capacity", "Further viewers that the relay invites.",
		func() float64 { return float64(controller.SpareCapacity()) })
	factory.AddGaugeFunc("liverelay_lag_seconds", "The mean delay of a request by the recent pauses of the relay's process.",
		func() float64 { return r.members.GetSelf().Lag.Seconds() })
	factory.AddGaugeFunc("liverelay_publisher_capacity", "The number of publishers from which the relay refuses new ones.",
		func() float64 { return float64(r.members.GetSelf().PublisherCapacity) })
	factory.AddGaugeFunc("liverelay_utilization_ratio",
		"Demand over capacity, for the scarcest of CPU time, uplink and slots. Scale the fleet by this.",
		func() float64 {
			return max(controller.Overload.Plan().Utilization, float64(r.viewerCount())/float64(capacity))
		})
	factory.AddGaugeFunc("liverelay_overload_step",
		"0 is none, 1 large batches, 2 moves, 3 lower renditions, 4 refused joins, and 5 suspended video.",
		func() float64 { return float64(controller.Overload.Plan().Step) })
	const degradedName, degradedHelp = "liverelay_degraded_viewers", "Viewers whose service an overload has reduced."
	factory.WithLabel("service", "lower_rendition").AddGaugeFunc(degradedName, degradedHelp,
		func() float64 { return float64(controller.Overload.Plan().LoweredCount) })
	factory.WithLabel("service", "audio_only").AddGaugeFunc(degradedName, degradedHelp,
		func() float64 { return float64(controller.Overload.Plan().SuspendedCount) })
}
