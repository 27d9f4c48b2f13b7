package admission

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const (
	// maxBuilders is how many long answers a node builds at once. More would only take the cores from live requests.
	maxBuilders = 2
	// maxAnswerBytes bounds the long answers that are on their way to clients. One key may have half.
	maxAnswerBytes = 256 << 20
)

var errTooManyAnswers = base.Errorf(base.Busy, "this node has too many long answers in progress")

// Answers bounds the memory of long answers, such as lists, whose size is known only once they are built.
type Answers struct {
	builders *semaphore.Weighted
	limit    int64

	mu    sync.Mutex
	total int64
	byKey map[meta.KeyID]int64
}

// NewAnswers returns an Answers with none in progress.
func NewAnswers(scale memory.Scale) *Answers {
	return &Answers{builders: semaphore.NewWeighted(maxBuilders), limit: scale.Bytes(maxAnswerBytes), byKey: map[meta.KeyID]int64{}}
}

// Build waits for a turn to call build.
func (a *Answers) Build(ctx context.Context, build func() ([]byte, error)) ([]byte, error) {
	if !acquire(ctx, a.builders, 1) {
		return nil, errTooManyAnswers
	}
	defer a.builders.Release(1)
	return build()
}

// Hold counts an answer until sent is called. The last that is admitted may pass a limit, so that no answer is too long.
func (a *Answers) Hold(key meta.KeyID, bytes int64) (sent func(), _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.total >= a.limit || a.byKey[key] >= a.limit/2 {
		return nil, errTooManyAnswers
	}
	a.total += bytes
	a.byKey[key] += bytes
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.total -= bytes
		a.byKey[key] -= bytes
		if a.byKey[key] == 0 {
			delete(a.byKey, key)
		}
	}, nil
}
