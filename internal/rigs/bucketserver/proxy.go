package bucketserver

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Fault is what the proxy does with a request.
type Fault int

// The faults.
const (
	Pass            Fault = iota
	Fail                  // answers 503, and the store sees nothing
	Stall                 // says nothing until the client gives up, and the store sees nothing
	Cut                   // sends half of the answer's body, and closes the connection
	StallMidway           // sends half of the answer's body, and then nothing
	LoseAnswer            // lets the store carry it out, and closes the connection
	IgnoreCondition       // takes If-None-Match away
	Deny                  // answers 403, and the store sees nothing
)

// Inject has a function choose the fault of each request from now on. It is called for several at once, and may block. Nil ends the faults.
func (s *Server) Inject(choose func(*http.Request) Fault) { s.choose.Store(&choose) }

func (s *Server) faultOf(req *http.Request) Fault {
	if choose := s.choose.Load(); choose != nil && *choose != nil {
		return (*choose)(req)
	}
	return Pass
}

func (s *Server) proxy() http.HandlerFunc {
	store := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(s.Direct))) // it keeps the Host header, which is signed
	store.Transport = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	store.ErrorLog = log.New(io.Discard, "", 0)
	return func(w http.ResponseWriter, req *http.Request) {
		switch fault := s.faultOf(req); fault {
		case Pass:
			store.ServeHTTP(w, req)
		case Fail:
			refuse(w, req, http.StatusServiceUnavailable, "SlowDown")
		case Deny:
			refuse(w, req, http.StatusForbidden, "AccessDenied")
		case IgnoreCondition:
			store.ServeHTTP(w, withoutCondition(req))
		case Stall:
			_, _ = io.Copy(io.Discard, req.Body) // only then does the server notice that the client has gone
			s.hang(req)
		case LoseAnswer:
			store.ServeHTTP(httptest.NewRecorder(), req)
			panic(http.ErrAbortHandler)
		case Cut, StallMidway:
			answer := httptest.NewRecorder()
			store.ServeHTTP(answer, req)
			sendHalf(w, answer)
			if fault == StallMidway {
				s.hang(req)
			}
			panic(http.ErrAbortHandler)
		}
	}
}

func (s *Server) hang(req *http.Request) {
	select {
	case <-req.Context().Done():
	case <-s.ended:
	}
	panic(http.ErrAbortHandler)
}

func refuse(w http.ResponseWriter, req *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, req.Body)
	w.WriteHeader(status)
	_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code><Message>The test's proxy says so.</Message></Error>")
}

func sendHalf(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
	for name, values := range answer.Header() {
		w.Header()[name] = values
	}
	if body := answer.Body.Len(); body > 0 {
		w.Header().Set("Content-Length", strconv.Itoa(body))
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
	_ = http.NewResponseController(w).Flush()
}

// withoutCondition signs the request again, since its signature covers the condition.
func withoutCondition(req *http.Request) *http.Request {
	req = req.Clone(req.Context())
	req.Header.Del("If-None-Match")
	req.Header.Del("Authorization")
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	must.Do(signer.SignHTTP(req.Context(), aws.Credentials{AccessKeyID: KeyID, SecretAccessKey: Secret}, req, req.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()))
	return req
}
