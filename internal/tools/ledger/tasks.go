package ledger

// Tasks is a regular table, for finding the bugs that random rows hide. The rows of a run differ in their ids alone, and a revision
// decides only the status. So a change of a whole run's status leaves the table's checksums, which are sums of CRCs, as they were.
const Tasks Shape = "tasks"

// RunIDs is how many consecutive ids, from a multiple of as many, make a run of [Tasks].
const RunIDs = 100

const taskBalance, taskMemoLen = 1000, 400

// taskStatuses are those of even and of odd revisions. They cancel only in rows of this layout, and the tests find another pair if that changes.
var taskStatuses = [2]string{"s00598", "s00800"}

func taskColumns() []column {
	status := text("status", nil)
	status.byRevision = taskStatuses[:]
	return []column{text("memo", hexadecimal(taskMemoLen)), status}
}
