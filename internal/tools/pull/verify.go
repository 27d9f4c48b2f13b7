package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
)

// VerifyFolder checks, with no cluster, that a folder has a shard of the Parquet parts that a cluster signed for, all of one instant, and no other parts.
// It returns what was signed.
func VerifyFolder(ctx context.Context, dir string, key client.PublicKey, shard client.Shard) (tables []client.Manifest, _ error) {
	dir = strings.TrimSuffix(dir, "/") + "/"
	text, err := os.ReadFile(dir + client.ManifestName)
	if err != nil {
		return nil, err
	}
	var all client.FolderManifest[client.SignedManifest]
	if err := json.Unmarshal(text, &all); err != nil {
		return nil, fmt.Errorf("the manifest is damaged: %w", err)
	} else if len(all.Tables) == 0 {
		return nil, errors.New("the manifest has no tables")
	}
	var names []string
	for _, signed := range all.Tables {
		m, err := signed.Verify(key)
		if err != nil {
			return nil, err
		}
		if m.SnapshotTS != all.SnapshotTS || !m.SnapshotTime.Equal(all.SnapshotTime) || m.Snapshot != all.Snapshot || m.LateSeconds != all.LateSeconds || !m.Source.Equal(all.Source) {
			return nil, fmt.Errorf("the manifest begins with another instant than the one that is signed for table %q", m.Table)
		}
		if err := verifyParts(ctx, partsIn(dir, m.Table), m, shard); errors.Is(err, fs.ErrNotExist) && all.Shard.N > 1 && all.Shard != shard {
			return nil, fmt.Errorf("%w; to check only the shard that was pulled, add --shard %s", err, all.Shard)
		} else if err != nil {
			return nil, err
		}
		tables, names = append(tables, m), append(names, m.Table)
	}
	sum := client.TablesSHA256(names)
	if i := slices.IndexFunc(tables, func(m client.Manifest) bool { return m.TablesSHA256 != "" && m.TablesSHA256 != sum }); i >= 0 {
		return nil, fmt.Errorf("the manifest's tables are not those with which %q was pulled: one has been removed or added", names[i])
	}
	others, err := fs.Glob(os.DirFS(dir), "*/*.parquet")
	beside, _ := fs.Glob(os.DirFS(dir), "*.parquet") // only a bad pattern fails
	for _, name := range append(others, beside...) {
		if !slices.ContainsFunc(tables, func(m client.Manifest) bool { return strings.HasPrefix(name, m.Table+"/") }) {
			return nil, fmt.Errorf("%s is of no table in the manifest", dir+name)
		}
	}
	return tables, err
}

func verifyParts(ctx context.Context, folder partsFolder, m client.Manifest, shard client.Shard) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range m.PartsOf(shard) {
		group.Go(func() error { return checkPart(ctx, folder.placed(p.Name), p) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return folder.stranger(namedIn(m.Parts))
}
