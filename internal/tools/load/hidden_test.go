package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const fakeLease = time.Minute

// fakeLoad is what a [fakeCluster] has put aside while its table is a hidden one.
type fakeLoad struct {
	table    *schema.Table
	rows     map[string]schema.Row
	deadline time.Time
}

func (c *fakeCluster) BeginLoad(_ context.Context, req client.LoadRequest) (_ client.Load, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if req.InsteadOf != "" {
		c.table, c.rows = c.load.table, c.load.rows
	}
	c.load, c.rows = &fakeLoad{c.table, c.rows, time.Now().Add(fakeLease)}, map[string]schema.Row{}
	c.mayReplace = req.Replace
	c.loads++
	if req.Definition != nil {
		c.table, err = schema.Compile(*req.Definition)
	}
	return client.Load{ID: "t~1", Table: req.Table, LeaseSeconds: fakeLease.Seconds()}, err
}

func (c *fakeCluster) KeepLoad(ctx context.Context, _ client.Load) {
	for wait.For(ctx, fakeLease/2) == nil {
		c.mu.Lock()
		if c.load != nil {
			c.load.deadline = time.Now().Add(fakeLease)
		}
		c.mu.Unlock()
	}
}

// SendParts holds the parts to the rules that a cluster does.
func (c *fakeCluster) SendParts(_ context.Context, _ client.Load, parts []client.LoadPart, onStored func(int)) error {
	var last string
	var bound []byte
	keyOf := func(object []byte) string { return string(must.Get(c.table.RoutingKey(object))) }
	for i, part := range parts {
		if c.beforeCommit != nil {
			if err := c.beforeCommit(nil); err != nil {
				return err
			}
		}
		var text bytes.Buffer
		if err := part.Write(&text); err != nil {
			return err
		}
		if !bytes.Equal(part.From, bound) || part.To == nil != (i == len(parts)-1) || part.From != nil && part.To != nil && keyOf(part.From) >= keyOf(part.To) {
			return fmt.Errorf("part %d is from %s to %s", i, part.From, part.To)
		}
		for line := range bytes.Lines(text.Bytes()) {
			row, err := c.table.ParseRow(nil, line)
			if err != nil {
				return err
			}
			key := keyOf(line)
			if key <= last || part.From != nil && key < keyOf(part.From) || part.To != nil && key >= keyOf(part.To) {
				return base.Errorf(base.BadRequest, "part %d has %s out of place", i, line)
			}
			if !part.AllowYearZero {
				must.Do(c.table.CheckWritable(row))
			}
			c.rows[key], last = row, key
		}
		c.parts, bound = c.parts+1, part.To
		onStored(i)
	}
	return nil
}

func (c *fakeCluster) FinishLoad(context.Context, client.Load) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.load.deadline) {
		return base.Errorf(base.NotFound, "its lease ran out")
	}
	c.load = nil
	return nil
}

func (c *fakeCluster) AbandonLoad(ctx context.Context, _ string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case c.load == nil:
		return base.Errorf(base.AlreadyExists, "it has finished")
	}
	c.table, c.rows, c.load = c.load.table, c.load.rows, nil
	return nil
}

const (
	backup    = "id,n\n1,100\n2,0\n"
	laterRows = "1,60\n3,40\n"
)

var replacing = Options{Replace: true, AssumeWhole: true}

func TestAReplacementLeavesNoLaterRow(t *testing.T) {
	for name, source := range sources {
		c := laterBalances(t)
		report := must.Get(loadOne(t.Context(), c, source(t, backup), replacing))
		must.Equal(t, "the table, from a "+name, []any{c.export(base.CSV), report.Replaced, c.load == nil, c.parts}, []any{backup, true, true, 1})
	}
	wantTable(t, laterBalances(t), backupOf("t", backup), Options{}, backup+"3,40\n")
}

func TestALoadThatFailsLeavesTheTableAsItWas(t *testing.T) {
	for _, source := range sources {
		c := laterBalances(t)
		_, err := loadOne(t.Context(), c, source(t, backup+"4,x\n"), replacing)
		wantError(t, err, "line 4", "Nothing was loaded.")
		must.Equal(t, "the table", c.export(base.CSV), "id,n\n"+laterRows)
	}

	ctx, interrupt := context.WithCancel(t.Context())
	c := &fakeCluster{beforeCommit: func([]client.Op) error { interrupt(); return ctx.Err() }}
	report, err := loadOne(ctx, c, file(t, backup), byID)
	wantError(t, err, "interrupted", "Nothing was loaded.")
	must.Equal(t, "a table was created", c.table != nil || report.Created, false)
}

func TestADefinitionCreatesItsTableOrMustMatchIt(t *testing.T) {
	def := newBalances().table.Definition()
	def.Name = "former"
	opts := Options{Definition: &def, Replace: true}
	wantTable(t, new(fakeCluster), backup, opts, backup)
	wantTable(t, laterBalances(t), backup, opts, backup)
	_, err := loadOne(t.Context(), newCluster("*id int64", "n string"), file(t, backup), opts)
	wantError(t, err, "another definition", "Nothing was loaded.")
}

func TestALoadKeepsItsLeaseWhileItsPipeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		go func() {
			must.Get(io.WriteString(w, "id,n\n"+manyRows(4<<20)))
			time.Sleep(10 * fakeLease)
			w.Close()
		}()
		must.Get(loadOne(t.Context(), newBalances(), r, replacing))
	})
}

// unsureCluster loses the answer to a finish.
type unsureCluster struct {
	*fakeCluster
	finishes, silent bool
	repeat           error // the answer to a finish of a load that has finished
}

func (c unsureCluster) FinishLoad(ctx context.Context, load client.Load) error {
	if c.load == nil {
		return c.repeat
	} else if c.finishes {
		must.Do(c.fakeCluster.FinishLoad(ctx, load))
	}
	return errors.New("no answer")
}

func (c unsureCluster) AbandonLoad(ctx context.Context, id string) error {
	if c.silent {
		return errors.New("no answer")
	}
	return c.fakeCluster.AbandonLoad(ctx, id)
}

func TestALoadFindsOutWhetherItHasFinished(t *testing.T) {
	load := func(c unsureCluster) error {
		c.fakeCluster = laterBalances(t)
		_, err := loadOne(t.Context(), c, file(t, backup), replacing)
		return err
	}
	must.Do(load(unsureCluster{finishes: true}))
	wantError(t, load(unsureCluster{}), "Nothing was loaded.")
	wantError(t, load(unsureCluster{finishes: true, silent: true}), "not known", "either as it was or whole")
}

func TestALoadThatMissesItsAnswerStillLearnsThatItIsPending(t *testing.T) {
	c := unsureCluster{fakeCluster: laterBalances(t), finishes: true, repeat: &client.PendingError{}}
	report, err := loadOne(t.Context(), c, file(t, backup), replacing)
	must.Equal(t, "the code, and the table was replaced", []any{client.CodeOf(err), report.Replaced}, []any{client.Pending, true})

	c.fakeCluster, c.repeat = laterBalances(t), errors.New("no answer")
	_, err = loadOne(t.Context(), c, file(t, backup), replacing)
	wantError(t, err, "may still serve the old ones", "All 2 rows were loaded.")
}

// alteredCluster has its columns changed just before the first load begins.
type alteredCluster struct {
	*fakeCluster
	to *schema.Table
}

func (c alteredCluster) BeginLoad(ctx context.Context, req client.LoadRequest) (client.Load, error) {
	c.table = c.to
	return c.fakeCluster.BeginLoad(ctx, req)
}

func TestALoadReadsItsInputByTheColumnsOfItsHiddenTable(t *testing.T) {
	const text = "id,n\n1,007\n"
	c := alteredCluster{newBalances(), newCluster("*id int64", "n string?").table}
	must.Get(loadOne(t.Context(), c, file(t, text), replacing))
	must.Equal(t, "the table", c.export(base.CSV), text)
}
