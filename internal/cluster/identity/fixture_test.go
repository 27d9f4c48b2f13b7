package identity

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// exporter is the id of the tests' export node. The others are storage nodes.
const exporter = 9

func oldAddr(node base.NodeID) string { return fmt.Sprint("old", node) }
func newAddr(node base.NodeID) string { return fmt.Sprint("new", node) }

func memberOf(node base.NodeID) meta.Node {
	m := meta.Node{ID: node, Addr: oldAddr(node), Token: fmt.Sprint("token", node)}
	if node == exporter {
		m.Role = meta.ExportNode
	}
	return m
}

func rosterOf(nodes ...base.NodeID) (r Roster) {
	for _, node := range nodes {
		r.Members = append(r.Members, memberOf(node))
	}
	return r
}

// starting returns the report of a process that has just started where it last ran.
func starting(node base.NodeID, roster Roster) Report {
	m := memberOf(node)
	return Report{Cluster: "ours", Node: node, Token: m.Token, Role: m.Role, Roster: roster, Process: uint64(node), Addr: m.Addr, Reached: true, Seq: 100}
}

func serving(node base.NodeID, roster Roster) Report {
	return with(starting(node, roster), func(r *Report) { r.Running, r.Serving = true, true })
}

func with[T any](value T, change func(*T)) T {
	change(&value)
	return value
}

func moved(r Report) Report {
	r.Addr, r.Moving, r.Process = newAddr(r.Node), true, r.Process+100
	return r
}

func selfOf(r Report) Self {
	return Self{Report: r, Alone: r.Roster.VotesAlone(r.Node), Rules: r.Roster.VotesAlone(r.Node), Listened: true, Fresh: 77}
}

func answersOf(reports ...Report) Answers {
	answers := Answers{}
	for _, r := range reports {
		answers[r.Addr] = r
	}
	return answers
}
