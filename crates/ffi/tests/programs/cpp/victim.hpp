// victim.h, for plain sections.
#pragma once
#include <holdfast/plain.hpp>

#include "../c/victim.h"
#include "check.hpp"

template <class Step>
long kill_after(long count, Step step) {
  const auto in_child = [](long nth, void *arg) {
    if (nth == 0) holdfast::plain::use(*new holdfast::Space(cluster_file));
    (*static_cast<Step *>(arg))(nth);
  };
  return kill_after(count, in_child, &step);
}
