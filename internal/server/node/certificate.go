package node

import "crypto/tls"

// certificateExpires returns when the certificate that clients are now shown expires, in Unix seconds, or zero if there is none.
func (n *Node) certificateExpires() int64 {
	if n.TLS == nil || n.TLS.GetCertificate == nil {
		return 0
	}
	cert, err := n.TLS.GetCertificate(new(tls.ClientHelloInfo))
	if err != nil {
		return 0
	}
	return cert.Leaf.NotAfter.Unix()
}
