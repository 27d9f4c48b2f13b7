package e2e

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestALoadReplacesNoWriteUnlessItIsTold(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3), t.Context()
	c, key, loaded := newClient(t, cluster, client.Config{}), []byte(`{"id":0}`), countersAt(3, 7)
	tidemark(t, cluster, "load", "t", fileOf(t, loaded), "--create", "--key", "id")
	table := func() string { return must.Get(exportText(ctx, c, client.ExportRequest{Table: "t"})) }
	// loadBeside commits each operation by itself, while a load waits for its input.
	loadBeside := func(flag string, ops ...client.Op) (string, error) {
		var out strings.Builder
		load := command(t, cluster, "load", "t", "-", "--replace", "--assume-whole", flag)
		load.Stderr = &out
		pipe := must.Get(load.StdinPipe())
		noError(t, load.Start())
		must.Get(io.WriteString(pipe, loaded+strings.Repeat("\n", 1<<20))) // more than a pipe holds, so the load has begun
		for _, op := range ops {
			_, _ = c.Commit(ctx, op) // the table shows whether it did
		}
		noError(t, pipe.Close())
		err := load.Wait()
		return out.String(), err
	}

	for want, ops := range map[string][]client.Op{
		loaded + "3,1\n":        {client.Put("t", []byte(`{"id":3,"n":1}`))},
		"id,n\n0,8\n1,7\n2,7\n": {client.Add("t", key, "n", 1)},
		"id,n\n1,7\n2,7\n":      {client.Delete("t", key)},
		loaded:                  {client.Delete("t", key), client.Put("t", []byte(`{"id":0,"n":7}`))},
	} {
		out, err := loadBeside("--discard-writes=false", ops...)
		left := must.Get(c.Loads(ctx))
		if err == nil || len(left) != 1 || !left[0].Written || !strings.Contains(out, "loads finish "+left[0].ID+" --discard-writes") {
			t.Fatalf("the load gave %v, left %v, and said %s", err, left, out)
		}
		must.Equal(t, "a finish without the flag succeeds", command(t, cluster, "loads", "finish", left[0].ID).Run() == nil, false)
		must.Equal(t, "the table after the refusal", table(), want)
		tidemark(t, cluster, "loads", "finish", left[0].ID, "--discard-writes")
		must.Equal(t, "the table after the finish", table(), loaded)
	}

	_, err := loadBeside("--discard-writes=false", client.Add("t", key, "n", 1).If(1))
	must.Equal(t, "beside a write that fails, the error", err, nil)
	_, err = loadBeside("--discard-writes", client.Delete("t", key))
	must.Equal(t, "with the flag, the error and the table", []any{err, table()}, []any{nil, loaded})
}

func TestAResumedRestoreReplacesNoWriteUnlessItIsTold(t *testing.T) {
	t.Parallel()
	cluster, ctx, dir := startCluster(t, 1), t.Context(), filepath.Join(t.TempDir(), "backup")
	c := newClient(t, cluster, client.Config{})
	for _, name := range []string{"t", "u"} {
		tidemark(t, cluster, "load", name, fileOf(t, countersAt(2, 7)), "--create", "--key", "id")
	}
	tidemark(t, cluster, "backup", dir)
	tidemark(t, cluster, "restore", dir, "--replace", "--shard", "1/2")
	must.Get(c.Commit(ctx, client.Put("u", []byte(`{"id":2,"n":7}`))))
	for _, shard := range []string{"2/2", "1/1"} {
		if out, err := command(t, cluster, "restore", dir, "--replace", "--shard", shard).CombinedOutput(); err == nil || !strings.Contains(string(out), "--discard-writes") {
			t.Fatalf("shard %s gave %v and %s", shard, err, out)
		}
	}
	must.Equal(t, "the table after the refusal", must.Get(exportText(ctx, c, client.ExportRequest{Table: "u"})), countersAt(3, 7))
	tidemark(t, cluster, "restore", dir, "--replace", "--shard", "2/2", "--discard-writes")
	must.Equal(t, "the table", must.Get(exportText(ctx, c, client.ExportRequest{Table: "u"})), countersAt(2, 7))
}
