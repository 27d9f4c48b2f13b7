package pgdial

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheOptionsOfLibpqAreNotSentToTheServerAsSettings(t *testing.T) {
	for _, option := range []string{"keepalives=1", "gssencmode=disable", "hostaddr=127.0.0.1", "ssl_min_protocol_version=TLSv1.2"} {
		known.Bug(t, "libpq-and-delta-gaps", func() error {
			name, _, _ := strings.Cut(option, "=")
			if config, err := Parse("postgres://test@127.0.0.1/books?"+option, "test"); err == nil && config.RuntimeParams[name] != "" {
				return known.Broken("%s is sent to the server, which refuses it", name)
			}
			return nil
		})
	}
}

func TestARevokedCertificateIsRefusedOrElseTheListIs(t *testing.T) {
	key, now := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now()
	sign := func(subject, issuer *x509.Certificate) *x509.Certificate {
		subject.NotBefore, subject.NotAfter = now.Add(-time.Hour), now.Add(time.Hour)
		return must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, subject, issuer, key.Public(), key))))
	}
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign}
	root = sign(root, root)
	revoked := sign(&x509.Certificate{Subject: pkix.Name{CommonName: "server"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}, root)
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: root.NotBefore, NextUpdate: root.NotAfter,
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: revoked.SerialNumber, RevocationTime: root.NotBefore}}}
	setFile := func(variable, kind string, der []byte) {
		path := filepath.Join(t.TempDir(), "file.pem")
		must.Do(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		t.Setenv(variable, path)
	}
	setFile("PGSSLROOTCERT", "CERTIFICATE", root.Raw)
	setFile("PGSSLCRL", "X509 CRL", must.Get(x509.CreateRevocationList(rand.Reader, list, root, key)))
	accepts := func() bool {
		config, err := Parse("postgres://test@127.0.0.1/books?sslmode=verify-full", "test")
		if err != nil {
			return false
		}
		near, far := net.Pipe()
		defer near.Close()
		must.Do(near.SetDeadline(now.Add(time.Minute)))
		server := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{revoked.Raw}, PrivateKey: key}}})
		go func() { _ = server.Handshake() }() // the client's verdict is what counts
		return tls.Client(near, config.TLSConfig).Handshake() == nil
	}
	must.Equal(t, "whether a revoked certificate passes", accepts(), false)
}

func TestASecuritySettingThatWouldBeIgnoredIsRefusedByName(t *testing.T) {
	refusalNames := func(name string) bool {
		_, err := Parse("postgres://test@127.0.0.1/books", "test")
		return err != nil && strings.Contains(err.Error(), name)
	}
	for setting, refused := range map[string]bool{
		"PGSSLCRLDIR=lists": true, "PGREQUIREPEER=postgres": true, "PGHOSTADDR=127.0.0.2": true, "PGREQUIRESSL=1": true, "PGREQUIRESSL=0": false,
		"PGGSSENCMODE=require": true, "PGGSSENCMODE=disable": false, "PGSSLMINPROTOCOLVERSION=TLSv1.3": true, "PGSSLMINPROTOCOLVERSION=tlsv1.2": false,
	} {
		t.Run(setting, func(t *testing.T) {
			name, value, _ := strings.Cut(setting, "=")
			t.Setenv(name, value)
			must.Equal(t, "whether it is refused", refusalNames(name), refused)
		})
	}
	t.Setenv("HOME", t.TempDir())
	folder := filepath.Join(os.Getenv("HOME"), ".postgresql")
	must.Do(os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, "root.crl"), nil, 0o600))
	must.Equal(t, "whether the default list is refused", refusalNames("root.crl"), true)
	t.Setenv("PGSSLMODE", "disable")
	must.Equal(t, "whether it is refused without TLS", refusalNames("root.crl"), false)
}
