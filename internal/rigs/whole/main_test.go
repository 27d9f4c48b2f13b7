package whole

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// One process can tell only one story at a time (see [Try]). So each test has a process, and as many run at once as there are cores, up to a limit.
const mostProcesses, threadsPerProcess = 4, 4

func TestMain(m *testing.M) {
	flag.Parse()
	quick.Only("TestFeaturesInAnyOrderAgreeWithAModel")
	processes := min(runtime.GOMAXPROCS(0), mostProcesses)
	if processes < 2 || !isPlainRun() {
		m.Run()
	} else if err := runEachAlone(processes); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// isPlainRun reports whether all tests are to run, with no flag that would have each process write the same file.
func isPlainRun() bool {
	plain := true
	flag.Visit(func(f *flag.Flag) {
		switch f.Name {
		case "test.v", "test.timeout", "test.count", "test.paniconexit0", "test.testlogfile":
		default:
			plain = false
		}
	})
	return plain
}

// runEachAlone runs every test, and returns the first failure.
func runEachAlone(processes int) error {
	names, err := exec.Command(os.Args[0], "-test.list=^Test").Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	var group errgroup.Group
	var printing sync.Mutex
	group.SetLimit(processes)
	for name := range strings.FieldsSeq(string(names)) {
		test := exec.Command(os.Args[0], os.Args[1:]...)
		test.Args = append(test.Args, "-test.testlogfile=", "-test.run=^"+name+"$")
		test.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threadsPerProcess))
		group.Go(func() error {
			out, err := test.CombinedOutput()
			printing.Lock()
			defer printing.Unlock()
			fmt.Print(strings.TrimSuffix(strings.TrimSuffix(string(out), "PASS\n"), "\x16")) // which go test -json would take for the package's
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
