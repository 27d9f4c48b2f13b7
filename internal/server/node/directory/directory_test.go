package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func member() *Directory { return New(Config{Member: func() base.NodeID { return 1 }}) }

func (d *Directory) brief(version meta.CatalogVersion) {
	d.Publish(meta.NewView(meta.Catalog{Version: version}))
	d.Renew(d.cfg.Clock.Now() + time.Hour)
}

func (d *Directory) viewError() error {
	_, err := d.View()
	return err
}

func TestANodeServesOnlyByACurrentViewAndWithoutARefusal(t *testing.T) {
	must.Equal(t, "before it joins", New(Config{Member: func() base.NodeID { return 0 }}).viewError(), error(ErrStarting))
	d := member()
	d.Publish(meta.NewView(meta.Catalog{}))
	must.Equal(t, "before a heartbeat is answered in full", d.viewError(), error(errCutOff))
	d.brief(1)
	must.Equal(t, "after that", d.viewError(), nil)
	d.Refuse("it is behind")
	must.Equal(t, "with a refusal", d.viewError(), error(base.Errorf(base.Unavailable, "it is behind")))
	d.LiftRefusal()
	must.Equal(t, "once that is lifted", d.viewError(), nil)
	d.Renew(d.cfg.Clock.Now() - control.ViewTime)
	must.Equal(t, "after an answer that was too slow", d.viewError(), error(errCutOff))
}

func TestCatchingUpWaitsForAHeartbeatThatIsSentAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := member()
		d.brief(1)
		must.Do(d.CatchUpTo(t.Context(), 1))
		must.Equal(t, "heartbeats for a version that it has", len(d.HeartbeatWanted()), 0)

		earlier, done := d.BeginHeartbeat(), make(chan error, 1)
		go func() { done <- d.CatchUpTo(t.Context(), 2) }()
		<-d.HeartbeatWanted()
		earlier()
		synctest.Wait()
		must.Equal(t, "answers after the earlier heartbeat", len(done), 0)
		later := d.BeginHeartbeat()
		d.brief(2)
		later()
		must.Equal(t, "after the later one", <-done, nil)
		must.Equal(t, "if none is answered", d.CatchUpTo(t.Context(), 3), error(errCutOff))
	})
}
