// Changes that C++17 does not show. Prints whether the case's changed type opens the root.
#include <holdfast.hpp>
#include <iostream>
#include <random>

namespace stored {
struct Job {
  long id, amount;
};
struct Dice {
  holdfast::Ptr<std::minstd_rand0> engine;
};
}  // namespace stored

namespace changed {
struct Job {
  long amount, id;
};
struct Dice {
  holdfast::Ptr<std::minstd_rand> engine;
};
}  // namespace changed

template <class Stored, class Changed>
static bool opens(holdfast::Space &space) {
  space.run([](holdfast::Section &section) { section.set_root("root", section.make(Stored{})); });
  try {
    space.run([](holdfast::Section &section) { section.root<Changed>("root"); });
    return true;
  } catch (const holdfast::Invalid &) {
    return false;
  }
}

int main(int, char **words) {
  holdfast::Space space(words[1]);
  const bool is_open = std::string(words[2]) == "swapped" ? opens<stored::Job, changed::Job>(space)
                                                          : opens<stored::Dice, changed::Dice>(space);
  std::cout << (is_open ? "opens" : "refused");
}
