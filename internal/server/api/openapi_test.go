package api

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/quarrytide/tidemark/internal/base"
)

// specification is openapi.yaml, with a mux that finds a request's operation in it.
type specification struct {
	doc    *openapi3.T
	mux    *http.ServeMux
	routes map[string]*routers.Route // by pattern
}

var loadSpec = sync.OnceValue(func() specification {
	loader := openapi3.NewLoader()
	doc, err := loader.LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = doc.Validate(loader.Context)
	}
	if err != nil {
		panic(err)
	}
	spec := specification{doc, http.NewServeMux(), map[string]*routers.Route{}}
	for path, item := range doc.Paths.Map() {
		for method, op := range item.Operations() {
			spec.mux.Handle(method+" "+path, http.NotFoundHandler())
			spec.routes[method+" "+path] = &routers.Route{Spec: doc, Path: path, PathItem: item, Method: method, Operation: op}
		}
	}
	return spec
})

func checkAgainstSpec(req *http.Request, r response) {
	r.t.Helper()
	spec := loadSpec()
	_, pattern := spec.mux.Handler(req)
	route := spec.routes[pattern]
	if route == nil {
		return
	}
	if r.status < 400 && route.Operation.Responses.Status(r.status) == nil {
		r.t.Errorf("%s: openapi.yaml does not have the status %d", r.asked, r.status)
	}
	err := openapi3filter.ValidateResponse(req.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: req, Route: route},
		Status:                 r.status, Header: r.header, Body: io.NopCloser(bytes.NewReader(r.body)),
		Options: &openapi3filter.Options{ExcludeResponseBody: len(r.body) == 0},
	})
	if err != nil {
		r.t.Errorf("%s: the response departs from openapi.yaml: %v", r.asked, err)
	}
}

func TestSpecListsEveryRouteAndCode(t *testing.T) {
	t.Parallel()
	spec := loadSpec()
	var served []string
	for _, r := range startNode(t, smallTable).server.routes() {
		if r.pattern == "GET /{$}" || strings.HasPrefix(r.pattern, "GET /status.") || strings.Contains(r.pattern, profilesPath) {
			continue
		}
		served = append(served, r.pattern)
		if route := spec.routes[r.pattern]; route != nil {
			for _, role := range everyRole {
				_, listed, _ := strings.Cut(route.Operation.Summary, "(")
				if strings.Contains(listed, string(role)) != slices.Contains(r.roles, role) {
					t.Errorf("%s is for %v, but its summary is %q", r.pattern, r.roles, route.Operation.Summary)
				}
			}
		}
	}
	slices.Sort(served)
	if !slices.Equal(served, slices.Sorted(maps.Keys(spec.routes))) {
		t.Errorf("the server has\n%q\nand openapi.yaml has\n%q", served, slices.Sorted(maps.Keys(spec.routes)))
	}
	var codes []base.Code
	for _, code := range spec.doc.Components.Schemas["Code"].Value.Enum {
		codes = append(codes, base.Code(code.(string)))
	}
	slices.Sort(codes)
	if !slices.Equal(codes, slices.Sorted(maps.Keys(statuses))) {
		t.Errorf("the server has the codes\n%q\nand openapi.yaml has\n%q", slices.Sorted(maps.Keys(statuses)), codes)
	}
}
