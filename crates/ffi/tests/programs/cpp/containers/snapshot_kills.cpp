// plain::snapshot_read against a model, while its program and the nodes are killed.
#include <random>

#include "../victim.hpp"
#include "common.hpp"

// Each word has a page, so they lie on all homes.
struct Word {
  unsigned long value;
  char apart[4088];
};

struct Board {
  long steps;
  // Of all that the steps have read.
  unsigned long digest;
  Word words[48];
};

// The model's `read_apart` shows the board as the step found it.
template <class ReadApart>
static void play(Board &board, ReadApart read_apart) {
  std::minstd_rand lots(++board.steps * 7919);
  for (int move = 0; move < 8; ++move) {
    const unsigned nth = lots() % 48, other = lots() % 48, lot = lots() % 10;
    unsigned long seen = 0;
    if (lot < 4) board.words[nth].value = board.digest + move;
    else if (lot < 6) seen = board.words[nth].value;
    else if (lot < 9) read_apart([&](const Board &apart) { seen = apart.words[nth].value - apart.words[other].value + apart.steps; });
    else try {
      read_apart([&](const Board &apart) { throw apart.words[nth].value; });
    } catch (unsigned long word) {
      seen = word;
    }
    board.digest = board.digest * 31 + seen + 1;
  }
}

HOLDFAST_PURE static void lose_a_node_once() {
  static bool has_asked;
  if (!std::exchange(has_asked, true)) request("kill a node");
}

static void step(long nth) {
  Board *board = plain::root_or_create<Board>("board");
  atomically([=] {
    play(*board, [=](auto body) {
      plain::snapshot_read([&] {
        // The read has begun, and the section around it has written.
        if (nth >= 10 && board->steps >= 0) lose_a_node_once();
        body(*board);
      });
    });
  });
}

static void killed_programs_agree_with_a_model() {
  static Board model, found;
  plain::use(ours());
  Board *board = plain::root_or_create<Board>("board");
  std::mt19937 dice(1);
  for (int round = 0; round < 3; ++round) {
    const long confirmed = model.steps + kill_after(30 + dice() % 30, step);
    // This write settles the victim's last step, and skips one.
    const long made = atomically([=] { return board->steps++; });
    CHECK(made == confirmed || made == confirmed + 1);
    while (model.steps < made) {
      found = model;
      play(model, [](auto body) { body(found); });
    }
    ++model.steps;
    atomically([=] { found = *board; }, holdfast::Mode::read_only);
    CHECK(std::memcmp(&found, &model, sizeof model) == 0);
    request("start it again");
  }
}

MAIN(CASE(killed_programs_agree_with_a_model))
