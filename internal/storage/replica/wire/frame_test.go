package wire

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// frameOf writes a frame from its description in frame.go, without the outbox.
func frameOf(t testing.TB, header []byte, messages []Message) []byte {
	frame := header[:frameHeaderLen:frameHeaderLen]
	for _, m := range messages {
		encoded, err := m.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		frame = append(binary.BigEndian.AppendUint64(frame, uint64(m.Range)), byte(m.Kind))
		frame = append(binary.BigEndian.AppendUint32(frame, uint32(len(encoded))), encoded...)
	}
	return frame
}

// FuzzFrame checks that a frame is refused, or else means the same when it is written again,
// and that one cut short in a message is refused.
func FuzzFrame(f *testing.F) {
	f.Add(frameOf(f, []byte("nodesequence"), []Message{
		{7, Plain, raftpb.Message{Type: raftpb.MsgApp, To: 2, Term: 3, Entries: []raftpb.Entry{{Index: 9, Data: []byte("row")}}}},
		{8, SleepNotice, raftpb.Message{Type: raftpb.MsgHeartbeat, Commit: 4}},
	}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		from, seq, messages, err := Decode(nil, frame)
		if err != nil {
			return
		}
		if uint32(from) != binary.BigEndian.Uint32(frame) || seq != binary.BigEndian.Uint64(frame[4:]) {
			t.Fatalf("the header of %x became %d, %d", frame, from, seq)
		}
		written := frameOf(t, frame, messages)
		_, _, again, err := Decode(nil, written)
		if err != nil || string(frameOf(t, frame, again)) != string(written) {
			t.Fatalf("%v came back as %v, %v", messages, again, err)
		}
		if _, _, _, err := Decode(nil, frame[:len(frame)-1]); err == nil {
			t.Fatalf("%x was accepted without its last byte", frame)
		}
	})
}
