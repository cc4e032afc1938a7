# Two relay metrics did not mean what the alerts assumed

**Found by** two models that tested the operator's tools.

**Symptom.** `liverelay_native_*{kind="relay"}` did not exist, so no alert or panel showed 20% loss between relays. `liverelay_viewer_capacity` counted origin-only relays.

**Cause.** The links moved to their own protocol and counters. The gauge ignored `relay.origin_only`.

**Fix.** The links' sent, lost and repair packets are exported under the documented names, so existing rules work. An origin-only relay reports a capacity of 0.

**Cost.** Five more series for each relay.

**Tests.** `TestDeliveryMetricsCoverChildRelays`, `TestMetricsCountLossAndRepair`, `TestOriginOnlyRelayAddsNoViewerCapacity`.
