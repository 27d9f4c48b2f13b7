package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestDevBringsAClusterBackAndLeavesOthersProcessesAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	if out, err := command(t, c, "keys", "create", "survivor", "--role", "monitor").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if out, err := command(t, c, "dev", "--dir", c.Dir()).CombinedOutput(); err == nil {
		t.Fatalf("a second run shared the folder: %s", out)
	}
	c.Kill()
	byHand := c.Nodes()[1]
	if err := byHand.Start(); err != nil {
		t.Fatal(err)
	}
	awaitListening(t, byHand.Addr)

	dev := exec.CommandContext(t.Context(), binary(t), "dev", "--dir", c.Dir())
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := dev.Start(); err != nil {
		t.Fatal(err)
	}
	if !bufio.NewScanner(stdout).Scan() { // it prints once it is up
		t.Fatal(dev.Wait())
	}

	var m localcluster.Manifest
	data, err := os.ReadFile(c.ManifestFile())
	if err != nil || json.Unmarshal(data, &m) != nil || m.AdminKey != c.AdminKey() || len(m.Nodes) != 3 {
		t.Fatalf("cluster.json is %s: %v", data, err)
	}
	if info, err := os.Stat(c.ManifestFile()); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	if out, err := command(t, c, "keys", "delete", "survivor").CombinedOutput(); err != nil {
		t.Errorf("the key did not survive: %v: %s", err, out)
	}

	if err := dev.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := dev.Wait(); err != nil {
		t.Error(err)
	}
	for i, n := range m.Nodes {
		own := i != 1
		if n.URL != c.URLs()[i] || own != (n.PID != 0) || own && syscall.Kill(n.PID, 0) == nil {
			t.Errorf("after dev has stopped: %+v", n)
		}
	}
	if byHand.PID() == 0 {
		t.Error("dev stopped a node that it had not started")
	}
}

// A paused process stands for one that was killed, and has yet to let go of its port and its folder.
func TestDevStartsTheNodesWhoseLastProcessesWereStillEnding(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.Kill()
	for _, n := range c.Nodes() {
		noError(t, n.Start())
	}
	noError(t, c.WaitReady(t.Context()))
	for i, n := range c.Nodes() {
		noError(t, n.Pause())
		time.AfterFunc(time.Duration(i+1)*500*time.Millisecond, n.Kill)
	}
	for _, n := range startWatched(t, localcluster.Config{Dir: c.Dir()}).Nodes() {
		if n.PID() == 0 {
			t.Errorf("node %d was not started", n.Number)
		}
	}
}

func TestDevDoesNotTakeAnotherClusterForItsOwn(t *testing.T) {
	t.Parallel()
	own := startCluster(t, 1)
	own.Kill()
	_, port, _ := net.SplitHostPort(own.Nodes()[0].Addr)
	startWatched(t, localcluster.Config{Nodes: 1, Port: must.Get(strconv.Atoi(port))})

	again, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: own.Dir()})
	if err == nil {
		again.Kill()
	}
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("with its port taken, it started with the error %v", err)
	}
}

func awaitListening(t *testing.T, addr string) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			_ = conn.Close()
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
