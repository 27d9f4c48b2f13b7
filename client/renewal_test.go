package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRenewalsThatBringNothingComeToAnEnd(t *testing.T) {
	c := must.Get(client.New(client.Config{URLs: []string{"http://127.0.0.1:1"}, Key: "unused", RetryFor: time.Hour}))
	for reason, want := range map[base.EndReason]int{base.EndLease: 59, base.EndIdle: 59, base.EndBudget: 3} {
		synctest.Test(t, func(t *testing.T) {
			renewals := -1
			for patience, allowed := c.NewPatience(), true; allowed; renewals++ {
				time.Sleep(time.Minute)
				allowed = patience.Allows(base.Expired(reason))
			}
			must.Equal(t, "the renewals of exports that end each minute by "+string(reason), renewals, want)
		})
	}
}
