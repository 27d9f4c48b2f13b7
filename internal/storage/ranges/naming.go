package ranges

import "github.com/quarrytide/tidemark/internal/base"

// Naming is what release 0.5 told the ranges of finished loads. Nothing sends or reads it now, but its logs must give the same states in every release.
type Naming struct {
	At   base.Time
	Runs []TableRun
}

// TableRun is the tables from First to Last.
type TableRun struct{ First, Last base.TableID }
