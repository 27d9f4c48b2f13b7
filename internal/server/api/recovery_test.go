package api

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
)

func (f *fakeCluster) Recover(context.Context, base.TableID, string) (recovery.Report, bool, error) {
	return recovery.Report{}, false, nil
}
