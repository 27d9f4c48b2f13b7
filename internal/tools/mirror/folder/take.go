package folder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/durable"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// source is where a table's file is to be had.
type source struct {
	path   string
	staged *pull.Staged // nil for a file of the current copy
}

// Take implements [mirror.Target].
func (t *Target) Take(ctx context.Context, order *mirror.Order) (mirror.Copy, error) {
	if err := t.checkFit(order.Copy); err != nil {
		return mirror.Copy{}, err
	}
	next := Manifest{Copy: order.Copy, Previous: t.name}
	sources, err := t.gather(ctx, order, &next)
	if err != nil {
		return mirror.Copy{}, err
	}
	if t.held.MayStandFor(order.Copy) && slices.EqualFunc(next.Tables, t.held.Tables, sameRows) {
		if intact, err := t.Intact(ctx); intact || err != nil {
			return t.held.copy(), err
		}
	}
	if err := t.publish(ctx, next, sources); err != nil {
		return mirror.Copy{}, err
	}
	return order.Copy, nil
}

func sameRows(a, b Entry) bool {
	return a.TextSHA256 == b.TextSHA256 && a.Resembles(b.Table)
}

// checkFit refuses, before anything is fetched, tables that cannot have their names in a folder.
func (t *Target) checkFit(c mirror.Copy) error {
	for _, table := range c.Tables {
		if err := schema.CheckTableName(table.Table); err != nil {
			return err
		}
		if first, _, _ := strings.Cut(t.fileOf(c.SnapshotTS, table, pull.Sums{}), "/"); strings.EqualFold(first, client.ManifestName) {
			return fmt.Errorf("%w: the folder for table %q would have the manifest's name, so take it with --format csv", mirror.ErrUnfit, table.Table)
		}
	}
	return nil
}

// fileOf returns the path of a table's file within a copy. Readers may open a file several times, and so its name changes with its rows:
// one that came by way of the link finds it missing, and never gets another file's bytes.
func (t *Target) fileOf(instant client.Timestamp, table mirror.Table, sums pull.Sums) string {
	if t.options.Format == "parquet" {
		return fmt.Sprintf("%s/%s-%.16s.parquet", table.Table, instant, sums.Export)
	}
	dir, ending := table.Table, strings.TrimPrefix(t.aliasOf(table), table.Table)
	if name := strings.ToLower(dir); strings.HasSuffix(name, ending) || name == client.ManifestName {
		dir += "@" // a file may have its name, and no table has this
	}
	return fmt.Sprintf("%s/%s-%.16s%s", dir, instant, sums.Export, ending)
}

// aliasOf returns the name by which a table's text is found in any copy, by readers who open it once or have followed the link.
func (t *Target) aliasOf(table mirror.Table) string {
	if t.options.Format == "parquet" {
		return ""
	}
	return pull.Job{Request: client.ExportRequest{Table: table.Table, Format: t.options.Format}, Container: t.container()}.FileName()
}

func (t *Target) container() pull.Container {
	switch {
	case t.options.Format == "parquet":
		return pull.Parquet
	case t.options.Zstd:
		return pull.Zstd
	}
	return pull.Plain
}

// gather fetches the tables that the current copy lacks, and fills in the manifest.
func (t *Target) gather(ctx context.Context, order *mirror.Order, next *Manifest) ([]source, error) {
	sources := make([]source, len(order.Exports))
	next.Tables = make([]Entry, len(order.Exports))
	var lacking []int
	var jobs []pull.Job
	var exports []client.Export
	for i, job := range order.Jobs {
		held, had := t.held.entry(job.Request.Table)
		if had && order.Holds(i) && t.isIntact(ctx, held) {
			next.Tables[i], sources[i] = held, source{path: t.copyDir(t.name) + held.File}
			continue
		}
		job.Container, job.PlainTypes = t.container(), true
		if had {
			job.Base = t.copyDir(t.name) + held.File
		}
		lacking, jobs, exports = append(lacking, i), append(jobs, job), append(exports, order.Exports[i])
	}
	staged, err := pull.Stage(ctx, t.dir+stagingDir, jobs, exports)
	if err != nil {
		return nil, err
	}
	for n, i := range lacking {
		table, file := order.Copy.Tables[i], &staged[n]
		next.Tables[i] = Entry{
			Table: table, Format: t.options.Format, File: t.fileOf(next.SnapshotTS, table, file.Sums), Alias: t.aliasOf(table),
			SHA256: file.Sums.File, TextSHA256: file.Sums.Export,
		}
		sources[i] = source{file.Path, file}
	}
	for i, e := range next.Tables {
		order.Sums[i].Export = e.TextSHA256
	}
	return sources, nil
}

// publish makes a copy the current one. The staged files keep their names too, so that a kill before the last step loses nothing.
func (t *Target) publish(ctx context.Context, next Manifest, sources []source) error {
	next.Name = next.SnapshotTime.UTC().Format(nameTime) + "-" + rand.Text()[:8]
	draft, link := t.dir+draftsDir+next.Name, t.dir+draftsDir+next.Name+".link"
	if err := fillDraft(ctx, draft+"/", next, sources); err != nil {
		return err
	}
	if err := os.Symlink(copiesDir+next.Name, link); err != nil {
		return fmt.Errorf("%s needs a file system with symbolic links: %w", t.dir, err)
	}
	if err := errors.Join(os.MkdirAll(t.dir+copiesDir, 0o777), durable.SyncFolder(t.dir), t.claim.Check(), context.Cause(ctx)); err != nil {
		return err
	}
	if err := durable.Rename(draft, t.dir+copiesDir+next.Name); err != nil {
		return err
	}
	if err := t.setAsideAdopted(next.Name); err != nil {
		return err
	}
	if err := durable.Rename(link, t.dir+Current); err != nil {
		return err
	}
	t.name, t.held, t.intact = next.Name, next, map[string]bool{}
	return nil
}

// setAsideAdopted moves a current that is no link to where nothing removes it. A link to the new copy takes its place in the same step, if the system has one.
func (t *Target) setAsideAdopted(name string) error {
	if _, err := t.currentName(); err != nil { // somebody may have made it during the download
		return err
	}
	if info, _ := os.Lstat(t.dir + Current); info == nil || info.Mode()&os.ModeSymlink != 0 {
		return nil
	}
	aside := t.dir + copiesDir + "before-" + name
	if err := os.Symlink(copiesDir+name, aside); err != nil {
		return err
	}
	err := durable.Exchange(aside, t.dir+Current)
	if errors.Is(err, errors.ErrUnsupported) {
		err = errors.Join(os.Remove(aside), durable.Rename(t.dir+Current, aside))
	}
	if err == nil {
		t.options.Notify(fmt.Sprintf("what was %s is now %s, and stays until you remove it", t.dir+Current, aside))
	}
	return err
}

// fillDraft makes a whole copy, and syncs it.
func fillDraft(ctx context.Context, dir string, m Manifest, sources []source) error {
	for i, e := range m.Tables {
		path := dir + e.File
		parent, _ := filepath.Split(path)
		err := os.MkdirAll(parent, 0o777)
		if err == nil {
			err = linkOrCopy(sources[i].path, path)
		}
		if staged := sources[i].staged; err == nil && staged != nil {
			err = staged.MustBeAt(ctx, path)
		}
		if err == nil && e.Alias != "" {
			err = linkOrCopy(path, dir+e.Alias)
		}
		if err == nil && parent != dir {
			err = durable.SyncFolder(parent)
		}
		if err != nil {
			return err
		}
	}
	if err := create(dir+client.ManifestName, m.write); err != nil {
		return err
	}
	return durable.SyncFolder(dir)
}

func linkOrCopy(from, to string) error {
	if os.Link(pull.Followed(from), to) == nil {
		return nil
	}
	original, err := os.Open(from)
	if err != nil {
		return err
	}
	defer original.Close()
	return create(to, func(w io.Writer) error {
		_, err := io.Copy(w, original)
		return err
	})
}

func create(path string, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	return errors.Join(write(f), durable.Sync(f), f.Close())
}
