package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
)

const (
	// maxSkew is how far a request's date may be from the node's clock. It is Amazon's limit.
	maxSkew    = 15 * time.Minute
	dateLayout = "20060102T150405Z"
)

var authorization = regexp.MustCompile(
	`^AWS4-HMAC-SHA256 +Credential=([^/]+)/\d{8}/([^/]*)/s3/aws4_request, *SignedHeaders=([^,]+), *Signature=([[:xdigit:]]{64})$`)

// Signature is what a request claims. Nothing in it is to be believed until [Signature.Check] has passed.
type Signature struct {
	AccessKeyID string

	request     *http.Request
	region      string
	headers     signedHeaders
	date        time.Time
	payloadHash []byte
	value       string
}

type signedHeaders []string

// IsSigned implements [v4.SignedHeaderRules].
func (h signedHeaders) IsSigned(name string) bool { return slices.Contains(h, name) }

// ReadSignature parses the signature of a request that has just come.
func ReadSignature(r *http.Request, now time.Time) (*Signature, error) {
	header := r.Header.Get("Authorization")
	fields := authorization.FindStringSubmatch(header)
	if header == "" {
		return nil, accessDenied.because(`sign the request in its Authorization header, with the credentials in the export's "s3". For a link that needs none, use a part's "url"`)
	} else if fields == nil {
		return nil, malformedSignature.because("the Authorization header is not one of Signature Version 4 for the service s3")
	}
	s := &Signature{AccessKeyID: fields[1], request: r, region: fields[2], headers: strings.Split(fields[3], ";"), value: fields[4], payloadHash: payloadHash(r)}
	var err error
	if s.date, err = time.Parse(dateLayout, r.Header.Get("X-Amz-Date")); err != nil {
		return nil, accessDenied.because("a signed request needs the header X-Amz-Date, in the form %s", now.UTC().Format(dateLayout))
	}
	if now.Sub(s.date).Abs() > maxSkew {
		return nil, skewed.because("the request is dated %s, but the node's clock says %s", s.date.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return s, nil
}

// payloadHash takes the client's word, since no body is ever read.
func payloadHash(r *http.Request) []byte {
	switch hash, err := hex.DecodeString(r.Header.Get("X-Amz-Content-Sha256")); {
	case err != nil:
		return v4.UnsignedPayload()
	case len(hash) == 0: // older versions of curl do not send it
		return sha256.New().Sum(nil)
	default:
		return hash
	}
}

// Check passes if the request was signed with one of some secrets, either as it arrived or as addressed to one of some endpoints.
// A signature covers the host and the path, and a load balancer may have changed both.
func (s *Signature) Check(secrets []string, endpoints []*url.URL) error {
	r := s.request
	arrived, err := url.ParseRequestURI(r.RequestURI)
	if err != nil {
		return invalidArgument.because("malformed path: %v", err)
	}
	targets := []url.URL{{Host: r.Host, Path: arrived.Path, RawPath: arrived.RawPath}}
	for _, e := range endpoints {
		// Some tools sign a default port that they were given, and others leave it out.
		portless := strings.TrimSuffix(e.Host, map[string]string{"http": ":80", "https": ":443"}[e.Scheme])
		for _, host := range slices.Compact([]string{portless, e.Host}) {
			targets = append(targets, url.URL{Host: host, Path: e.Path + r.URL.Path, RawPath: e.EscapedPath() + r.URL.EscapedPath()})
		}
	}
	for _, secret := range secrets {
		if slices.ContainsFunc(targets, func(target url.URL) bool { return s.matches(secret, target) }) {
			return nil
		}
	}
	return wrongSignature.because(`the signature is wrong: take the endpoint and both credentials from the export's "s3"`)
}

// matches signs the request again.
func (s *Signature) matches(secret string, target url.URL) bool {
	target.RawQuery = s.request.URL.RawQuery
	again := &http.Request{Method: s.request.Method, URL: &target, Header: s.request.Header.Clone()}
	again.Header.Del("Authorization")
	err := sigv4.New(func(o *v4.SignerOptions) { o.HeaderRules, o.DisableDoublePathEscape = s.headers, true }).SignRequest(&sigv4.SignRequestInput{
		Request: again, PayloadHash: s.payloadHash, Service: "s3", Region: s.region, Time: s.date,
		Credentials: credentials.Credentials{AccessKeyID: s.AccessKeyID, SecretAccessKey: secret},
	})
	made := again.Header.Get("Authorization")
	return err == nil && hmac.Equal([]byte(made[strings.LastIndexByte(made, '=')+1:]), []byte(s.value))
}
