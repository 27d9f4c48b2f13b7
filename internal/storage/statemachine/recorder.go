package statemachine

// Recorder is a [Machine] that can spare another replica the work of some commands, by handing it their effects.
// A stretch is some consecutive commands. Adopting its effects leaves a replica just as applying them would, and reads no record.
type Recorder interface {
	// Record begins a stretch. It lasts until Cut, or until a command whose [Outcome] says that it is unrecorded.
	Record()
	// RecordedBytes returns roughly how long the stretch's effects are so far.
	RecordedBytes() int
	// Cut ends the stretch, and returns its effects. They are nil if the commands must be applied after all.
	Cut() []byte
	// Adopt takes the place of a stretch's commands, on a replica that has applied just those before them and serves no live reads.
	// It keeps the effects. If it fails, it has changed nothing.
	Adopt(effects []byte) (saveBeforeScan bool, _ error)
}
