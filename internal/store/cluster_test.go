package store_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/liverelay/liverelay/internal/auth/authtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

func startCluster(tb testing.TB) *storetest.Cluster {
	return storetest.StartCluster(tb, authtest.New(tb).GetKeyring("test"))
}

func startDeployment(tb testing.TB) storetest.Deployment { return startCluster(tb) }

func TestConformance(t *testing.T) { storetest.RunConformanceTests(t, startDeployment) }

func BenchmarkStore(b *testing.B) { storetest.RunBenchmarks(b, startDeployment) }
