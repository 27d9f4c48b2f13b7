package logging

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARecurringErrorDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repeats = 1000
		var out strings.Builder
		log := Limit(slog.New(slog.NewTextHandler(&out, nil)))
		for i := range repeats + 1 {
			if i == repeats {
				time.Sleep(logEvery)
			}
			log.With("range", i).Error(fmt.Sprint("recurring ", i))
			log.Info("audited")
		}
		log.Error("another")

		for text, lines := range map[string]int{
			"recurring": logBurst + 1, fmt.Sprint("suppressed=", repeats-logBurst): 1, "audited": repeats + 1, "another": 1,
		} {
			must.Equal(t, "lines with "+text, strings.Count(out.String(), text), lines)
		}
	})
}
