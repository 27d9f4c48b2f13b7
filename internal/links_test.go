package internal

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a Markdown page without its code.
func prose(page string) string {
	return codeBlock.ReplaceAllString(string(must.Get(os.ReadFile(page))), "")
}

func anchors(page string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(prose(page), -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

func TestLinksInTheDocsLeadSomewhere(t *testing.T) {
	checked := 0
	for _, page := range slices.Concat(must.Get(filepath.Glob("../*.md")), must.Get(filepath.Glob("../*/*.md")), must.Get(filepath.Glob("../*/*/*.md"))) {
		for _, link := range localLink.FindAllStringSubmatch(prose(page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.Contains(anchors(target), anchor) {
				t.Errorf("%s links to %s#%s, which does not exist", page, link[1], anchor)
			}
			checked++
		}
	}
	if checked == 0 {
		t.Error("found no links")
	}
}
