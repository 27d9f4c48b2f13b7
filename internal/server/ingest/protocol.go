package ingest

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported

// The paths at which a node takes its peers' calls, and the files of parts.
const callPath, replicaPath = "/load/call", "/load/copy"

// UploadID names one try at sending a part. It begins with the node that builds the part.
type UploadID string

func newUploadID(builder base.NodeID) UploadID {
	return UploadID(fmt.Sprint(builder, "-", strings.ToLower(rand.Text())))
}

// Builder returns the node that has the upload, or zero if no node gave out this id.
func (id UploadID) Builder() base.NodeID {
	text, _, _ := strings.Cut(string(id), "-")
	node, _ := strconv.ParseUint(text, 10, 32)
	return base.NodeID(node)
}

// UploadHeader is what a client says of a part before it sends the rows.
type UploadHeader struct {
	Span          base.Span
	AllowYearZero bool
}

// call is one step of an upload. It begins one, ends one, or else brings a batch of rows.
type call struct {
	Load   meta.LoadID
	Upload UploadID
	Begin  *UploadHeader
	End    bool
	Batch  int64
	Rows   []byte `msg:",zerocopy"`
}

type answer struct {
	Stored bool
	Err    *base.Error
}

// replicaHead comes before the files of a part, and after its own length in four bytes.
type replicaHead struct {
	Range base.Descriptor
	State []byte
	Sizes []int64
}
