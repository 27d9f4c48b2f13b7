package whole

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func memoOp(id int, memo, more string) string {
	return fmt.Sprintf(`{"op":"put","table":"memos","row":{"id":%d,"memo":%q}%s}`, id, memo, more)
}

// current returns empty texts for a row that is absent.
func (t *memos) current(id int) (memo, version string) {
	var got struct {
		Row     struct{ Memo string }
		Version string
	}
	t.Must(func(m *Machine) error {
		if err := m.Call(http.MethodGet, fmt.Sprint("/v1/tables/memos/row?id=", id), "", &got); !strings.Contains(fmt.Sprint(err), "row_not_found") {
			return err
		}
		return nil
	})
	return got.Row.Memo, got.Version
}

func TestARecoveryServesNothingThatRestsOnAGuessAtABadBlock(t *testing.T) {
	t.Run("one phase", func(t *testing.T) { recoverPastAGuess(t, false) })
	t.Run("two phases", func(t *testing.T) { recoverPastAGuess(t, true) })
}

func recoverPastAGuess(t *testing.T, twoPhases bool) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		c.addCounter("counter")
		m.Stop()
		m.Start()
		time.Sleep(10 * time.Second) // until the range's term is known, every transaction takes two phases
		txn := func(ops ...string) []string {
			if twoPhases {
				return append(ops, putCount("counter", 1, 1))
			}
			return ops
		}
		_, version := table.current(50)
		const ifAbsent = `,"if_version":"0"`
		refused := txn(memoOp(50, "refused", ifAbsent), memoOp(5, "refused", ""), memoOp(500, "refused", ""), memoOp(501, "refused", ""))
		if err := m.Change(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(refused, ",")+`]}`, nil); !strings.Contains(fmt.Sprint(err), "condition_failed") {
			c.Fatalf("an insert over a row: %v", err)
		}
		swap := txn(memoOp(50, "swapped", fmt.Sprintf(`,"if_version":%q`, version)), memoOp(100, "swapped", ""))
		c.commit(swap...)
		dependent := txn(memoOp(500, "dependent", ifAbsent), memoOp(101, "dependent", ""))
		_, err := commitOnce(c.Storage, "dependent", dependent...)
		c.check(err)
		c.commit(memoOp(501, "plain", ""), memoOp(502, "sound", ifAbsent))
		time.Sleep(500 * time.Millisecond) // for the commits to reach the log
		m.Kill()
		table.spoil(m, 50)
		m.EditDisk(markBadBlock)
		m.Start()
		time.Sleep(10 * time.Second)
		lost := c.recoverAll(func() {})
		rows, inFile := map[int]string{5: "", 50: "", 100: "", 101: "", 500: "", 501: "plain", 502: "sound", 20: table.may[20][0]}, []string{table.may[100][0], "swapped"}
		if twoPhases { // the log has the verdicts on the prepares that pass
			rows[5], rows[50], rows[100], rows[101], rows[500], inFile = table.may[5][0], "swapped", "swapped", "dependent", "dependent", nil
		} else {
			inFile = append(inFile, table.may[5][0], "dependent")
		}
		for id, want := range rows {
			if got, _ := table.current(id); got != want || want == "" && !within(lost[0].Unreadable, id) {
				c.Fatalf("row %d is %.20q, and the recovery named %s", id, got, lost[0].Unreadable)
			}
		}
		kept := c.rescued(m, "memos")
		for _, memo := range inFile {
			if !strings.Contains(kept, memo) {
				c.Fatalf("no file has %.20q", memo)
			}
		}
		if _, err := commitOnce(c.Storage, "dependent", dependent...); err != nil {
			c.Fatalf("a retry of an acknowledged transaction: %v", err)
		}
	})
}

func TestARecoveryTakesNoDeletedRowFromAnObserverThatLags(t *testing.T) {
	eachSeed(t, Options{Storage: 1, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		c.AwaitWhole()
		time.Sleep(10 * time.Second)
		m.Stop()
		m.Start()
		c.AwaitWhole()
		c.Export[0].Stop()
		var deletions []string
		for id := 1; id < 120; id += 2 {
			deletions = append(deletions, fmt.Sprintf(`{"op":"delete","table":"memos","key":{"id":%d}}`, id))
		}
		c.commit(deletions...)
		m.Kill()
		table.spoil(m, 51)
		m.EditDisk(markBadBlock)
		m.Start()
		c.Export[0].Start()
		time.Sleep(10 * time.Second)
		c.recoverAll(func() {})
		for id, may := range table.may {
			if got, _ := table.current(id); got != []string{may[0], ""}[id%2] {
				c.Fatalf("row %d is %.20q", id, got)
			}
		}
	})
}

// The transaction has no id and begins in another table, so the range that refuses it hears no more of it.
func TestARecoveryKeepsACommitThatWaitsBehindARefusedPrepare(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		c.addCounter("counter")
		m.Stop()
		m.Start()
		time.Sleep(10 * time.Second)
		refused := []string{addOne("counter"), memoOp(50, "refused", `,"if_version":"0"`), memoOp(5, "refused", "")}
		if err := m.Call(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(refused, ",")+`]}`, nil); !strings.Contains(fmt.Sprint(err), "condition_failed") {
			c.Fatalf("an insert over a row: %v", err)
		}
		c.commit(addOne("counter"), memoOp(5, "committed", ""))
		time.Sleep(500 * time.Millisecond) // for the commit to reach the log
		table.killAndSpoil(m, 50)
		c.recoverAll(func() {})
		for id, want := range map[int]string{5: "committed", 50: ""} {
			if got, _ := table.current(id); got != want {
				c.Fatalf("row %d is %.20q", id, got)
			}
		}
	})
}

func (t *memos) killAndSpoil(m *Machine, row int) {
	m.Kill()
	t.spoil(m, row)
	m.EditDisk(markBadBlock)
	m.Start()
	time.Sleep(10 * time.Second)
}

// The split has not been flushed, so the right half has a log and no replica.
func TestARecoveryKeepsTheLogOfARangeThatSplitOffPastABadBlock(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		m.Stop()
		m.Start()
		c.commit(memoOp(50, "before", ""))
		c.check(m.Change(http.MethodPost, "/v1/tables/memos/split", `{"keys":[{"id":80}]}`, nil))
		c.commit(memoOp(100, "after", ""))
		table.killAndSpoil(m, 50)
		c.recoverAll(func() {})
		for id, want := range map[int]string{50: "before", 100: "after", 101: table.may[101][0]} {
			if got, _ := table.current(id); got != want {
				c.Fatalf("row %d is %.20q", id, got)
			}
		}
	})
}
