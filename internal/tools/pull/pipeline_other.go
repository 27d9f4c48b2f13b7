//go:build !linux

package pull

import "os"

// Other systems cannot open the pipes of another process, so a command has only the marker there.
type (
	process  struct{}
	pipeline struct{}
)

func processOf(int) process                 { return process{} }
func newPipeline(process, string) *pipeline { return new(pipeline) }
func (pipeline) findOrphans()               {}
func (pipeline) holdUnnamedPipes()          {}
func (pipeline) releaseAtTheEnd()           {}
func (pipeline) look()                      {}
func (pipeline) holdPipes()                 {}
func (pipeline) killReadersAtTheEnd() bool  { return false }
func hasUnreadOutput(*os.File) bool         { return false }

func ownProgram() string {
	path, _ := os.Executable() // without it the guard does not start
	return path
}
