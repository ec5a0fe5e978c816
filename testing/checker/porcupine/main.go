// An outside judge for the checker's tests. It reads a JSON list of histories, each a list of the checker's events,
// and prints for each whether Porcupine can put its tries in one order that respects real time.
//
// The whole space is one object, and a try is one operation on it, so linearizable means strictly serializable.
package main

import (
	"encoding/json"
	"log"
	"math"
	"os"

	"github.com/anishathalye/porcupine"
)

type tryID struct {
	Client struct{ Process, Thread int }
	Number int
}

// The zero tryID stands for a register's first zeroes.
type read struct {
	register int
	writer   tryID
}

func (r *read) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &[]any{&r.register, &r.writer})
}

type try struct {
	ID       tryID
	ReadOnly bool `json:"read_only"`
	Began    int64
	Reads    []read
	Writes   []int
	Sums     [][2]uint64 // counter, sum
	Adds     [][2]uint64 // counter, lane
	Flaws    []any
}

type event struct {
	Tried *try
	Ended *struct {
		ID     tryID
		Took   int64
		Ending any
	}
	Answer *struct {
		About  tryID
		At     int64
		Answer string
	}
}

// Room for the tests' small shapes. Arrays keep the state comparable.
type state struct {
	registers [16]tryID
	counters  [4]uint64
}

type effect int

const (
	onlyReads effect = iota
	commits
	mayCommit
)

type operation struct {
	*try
	effect effect
}

func step(before, input, _ any) (bool, any) {
	s, op := before.(state), input.(operation)
	matches := len(op.Flaws) == 0
	for _, r := range op.Reads {
		matches = matches && s.registers[r.register] == r.writer
	}
	for _, sum := range op.Sums {
		matches = matches && s.counters[sum[0]] == sum[1]
	}
	if matches && op.effect != onlyReads {
		for _, register := range op.Writes {
			s.registers[register] = op.ID
		}
		for _, add := range op.Adds {
			s.counters[add[0]] += 1 << (4 * add[1])
		}
	}
	return matches || op.effect == mayCommit, s
}

func judge(events []event) bool {
	var operations []porcupine.Operation
	for _, tried := range events {
		t := tried.Tried
		if t == nil {
			continue
		}
		// When the try was first known to have committed, and when it was known to be over without that.
		committed, over, failed := int64(math.MaxInt64), int64(math.MaxInt64), false
		for _, e := range events {
			switch {
			case e.Ended != nil && e.Ended.ID == t.ID && e.Ended.Ending == "Committed":
				committed = earlier(committed, t.Began+e.Ended.Took)
			case e.Ended != nil && e.Ended.ID == t.ID && e.Ended.Ending != "Unknown":
				over, failed = t.Began+e.Ended.Took, true
			case e.Answer != nil && e.Answer.About == t.ID && e.Answer.Answer == "Committed":
				committed = earlier(committed, e.Answer.At)
			case e.Answer != nil && e.Answer.About == t.ID:
				failed = true
			}
		}
		add := func(kind effect, from, to int64) {
			operations = append(operations, porcupine.Operation{Input: operation{t, kind}, Call: from, Return: to})
		}
		switch {
		case committed != math.MaxInt64 && failed:
			return false
		case committed != math.MaxInt64:
			add(commits, t.Began, committed)
		case t.ReadOnly:
			add(onlyReads, t.Began, over)
		default:
			// A writing try that did not commit may have read any earlier state.
			add(onlyReads, 0, over)
			if !failed {
				add(mayCommit, t.Began, math.MaxInt64)
			}
		}
	}
	return porcupine.CheckOperations(porcupine.Model{Init: func() any { return state{} }, Step: step}, operations)
}

func main() {
	var histories [][]event
	if err := json.NewDecoder(os.Stdin).Decode(&histories); err != nil {
		log.Fatal(err)
	}
	verdicts := make([]bool, len(histories))
	for i, events := range histories {
		verdicts[i] = judge(events)
	}
	if err := json.NewEncoder(os.Stdout).Encode(verdicts); err != nil {
		log.Fatal(err)
	}
}

// Debian 12's Go has no built-in min.
func earlier(a, b int64) int64 {
	if a < b {
		return a
	}
	return b
}
