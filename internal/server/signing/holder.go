package signing

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A URL's signature and an S3 access key end with the id of the secret to which they were given, so that they can end with that secret.
// Those from before [meta.SecretIDsSince] have no such holder, and end only with their exports.

const holderMark = "-"

// withHolder appends a holder to text that has no holderMark.
func withHolder(text string, holder meta.SecretID) string {
	if holder == 0 {
		return text
	}
	return text + holderMark + strconv.FormatUint(uint64(holder), 16)
}

// cutHolder is the inverse of withHolder. Text that has no well-formed holder comes back whole.
func cutHolder(text string) (string, meta.SecretID) {
	before, digits, _ := strings.Cut(text, holderMark)
	holder, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || withHolder(before, meta.SecretID(holder)) != text {
		return text, 0
	}
	return before, meta.SecretID(holder)
}

// keyFor derives a holder's own signing key, so that nothing that is signed for it can pass for another's, or for nobody's.
func keyFor(key []byte, holder meta.SecretID) []byte {
	if holder == 0 {
		return key
	}
	return hmacOf(key, binary.BigEndian.AppendUint64([]byte("holder"), uint64(holder)))
}
