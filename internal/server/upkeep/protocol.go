package upkeep

import "github.com/quarrytide/tidemark/internal/storage/ranges"

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported

// attempts asks a coordinator which of its attempts are running, and answers with those.
type attempts []ranges.TxnID
