package rescue

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var commandDecoder = statemachine.NewDecoder[*meta.Command]()

func writeCatalogTail(w io.Writer, host *replica.Host) error {
	if !slices.Contains(host.Log.Groups(), base.MetaRange) {
		return nil
	}
	for _, command := range host.Tail(base.MetaRange) {
		if _, err := w.Write(catalogLine(command)); err != nil {
			return err
		}
	}
	return nil
}

// catalogLine returns a command of the meta group as a line of JSON, or nil if no request can have been waiting for it.
// A command that cannot be read is kept in hexadecimal, since it must not keep the node out for ever.
func catalogLine(command []byte) []byte {
	var c meta.Command
	var text bytes.Buffer
	err := commandDecoder.Decode(command, &c)
	if err == nil && !isRequested(&c) {
		return nil
	} else if err == nil {
		_, err = msgp.UnmarshalAsJSON(&text, command)
	}
	if err != nil {
		return fmt.Appendf(nil, `{"catalog":"%x"}`+"\n", command)
	}
	return fmt.Appendf(nil, `{"catalog":%s}`+"\n", text.Bytes())
}

// isRequested is false for what the cluster logs of its own accord, and for verdicts, whose writes are pending in their ranges.
func isRequested(c *meta.Command) bool {
	subject, _ := c.Subject()
	return c.Origin != nil || subject != "" ||
		c.Claim != nil || c.FinishPin != nil || c.EndExport != nil || c.Confirm != nil ||
		c.BeginLoad != nil || c.AddPart != nil || c.FinishLoad != "" || c.AbandonLoad != "" || c.BeginRestore != nil || c.FinishRestore != nil ||
		c.RaiseVersion != 0 || c.Cordon != nil || c.Drain != 0 || c.GiveUp != 0 || c.Recover != nil
}
