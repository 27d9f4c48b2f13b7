package api

import (
	"embed"
	"net/http"
)

// The status page holds no data. It asks for a key, and calls the interface as any client would.
//
//go:embed page
var pageFiles embed.FS

func pageFile(name, contentType string) func(*call) error {
	return func(c *call) error {
		content, err := pageFiles.ReadFile("page/" + name)
		if err != nil {
			return err
		}
		h := c.w.Header()
		h.Set("Content-Type", contentType+"; charset=utf-8")
		h.Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'")
		h.Set("Cache-Control", "no-cache")
		c.w.WriteHeader(http.StatusOK)
		_, _ = c.w.Write(content)
		return nil
	}
}
