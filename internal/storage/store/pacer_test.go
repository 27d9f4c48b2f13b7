package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestBackgroundWorkRestsOnlyWhileItCanAffordTo(t *testing.T) {
	for p, want := range map[pressure]time.Duration{
		{}:            0,
		{asked: true}: longRest,
		{asked: true, sublevels: calmSublevels + 1}: longRest * 3 / 4,
		{asked: true, sublevels: calmSublevels}:     longRest,
		{asked: true, sublevels: busySublevels}:     0,
		{asked: true, filling: true}:                0,
		{asked: true, memTables: 3}:                 0,
		{asked: true, diskShort: true}:              0,
	} {
		must.Equal(t, fmt.Sprintf("the rest under %+v", p), p.rest(), want)
	}

	var p pacer
	p.rest.Store(int64(longRest))
	p.hurrying(func() {
		must.Equal(t, "the rest while someone waits", p.restNow(true), 0)
		must.Equal(t, "the rest of other work meanwhile", p.restNow(false), longRest)
	})
	must.Equal(t, "the rest afterwards", p.restNow(true), longRest)
}
