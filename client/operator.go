package client

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// SecretProof returns what shows a node that the caller knows the cluster's secret, which is the content of the nodes' secret file.
// As [Config.Key], it allows only [Client.Status]. That then works while the meta group is down, when no API key can be checked.
func SecretProof(secret []byte) string {
	mac := hmac.New(sha256.New, bytes.TrimSpace(secret))
	mac.Write([]byte("init"))
	return hex.EncodeToString(mac.Sum(nil))
}
