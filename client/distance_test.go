package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// distantClient returns a client each of whose connections takes a while to open.
func distantClient(t *testing.T, cluster *fake.Cluster, handshake time.Duration) *client.Client {
	return cluster.Client(t, client.Config{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		time.Sleep(handshake)
		return cluster.Dial(ctx, network, addr)
	}})
}

// With TLS, a connection takes two round trips.
func TestANewClientThatIsFarAwayWaitsForItsFirstExport(t *testing.T) {
	for _, roundTrip := range []time.Duration{120 * time.Millisecond, 240 * time.Millisecond, 320 * time.Millisecond} {
		for trips := range time.Duration(2) {
			t.Run(fmt.Sprint(roundTrip, int(trips+1)), func(t *testing.T) {
				fake.Simulate(t, func(t *testing.T) {
					cluster := fake.New(t, 1)
					var attempts atomic.Int32
					cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
						time.Sleep(roundTrip)
						if r.URL.Path == "/v1/exports" {
							attempts.Add(1)
							time.Sleep(3 * time.Second)
						}
						serve(w, r)
					})
					must.Get(distantClient(t, cluster, (trips+1)*roundTrip).CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
					must.Equal(t, "attempts", attempts.Load(), 1)
				})
			})
		}
	}
}

func TestANewClientLeavesASilentNodeAsSoonAsItsDistanceAllows(t *testing.T) {
	for handshake, limit := range map[time.Duration]time.Duration{0: 701 * time.Millisecond, 240 * time.Millisecond: 1661 * time.Millisecond} {
		fake.Simulate(t, func(t *testing.T) {
			cluster := fake.New(t, 1)
			began, left := time.Now(), make(chan time.Duration, 1)
			cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if time.Since(began) > 5*time.Second {
					serve(w, r)
					return
				}
				if r.URL.Path == "/v1/exports" {
					defer func() {
						select {
						case left <- time.Since(began):
						default:
						}
					}()
				}
				fake.Hang(r)
			})
			must.Get(distantClient(t, cluster, handshake).CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
			if took := <-left; took > limit {
				t.Errorf("with a handshake of %v, it left the node after %v", handshake, took)
			}
		})
	}
}
