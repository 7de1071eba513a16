package node

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
)

func TestAStatusCanBeSentWhateverBytesItQuotes(t *testing.T) {
	const bad, mended = "a\xffb", "a\ufffdb"
	status := func(text string) *tallyv1.NodeStatus {
		return &tallyv1.NodeStatus{
			NotReady: text, Alarms: []*tallyv1.Alarm{{Detail: "fine"}, {Detail: text}},
			Feed:  &tallyv1.FeedStatus{Parent: text, Liars: []string{"fine", text}, Descendants: []*tallyv1.Follower{{Address: text}}},
			State: &tallyv1.StateStatus{Bounds: map[string]uint64{text: 1}},
		}
	}
	got := status(bad)
	mendText(got.ProtoReflect())
	if _, err := proto.Marshal(got); err != nil || !proto.Equal(got, status(mended)) {
		t.Errorf("got %v: %v", got, err)
	}
}
