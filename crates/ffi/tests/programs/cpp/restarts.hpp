// Makes tries fail at chosen points. Link with -Wl,--wrap=hf_read,--wrap=hf_write,--wrap=hf_borrow_page,--wrap=hf_finish.
#pragma once
#include <errno.h>
#include <holdfast.h>

struct Restarts {
  // The access to the space at which the present try fails, or 0.
  long fail_at = 0;
  long accesses = 0, count = 0;
  // Has each access leave errno as the library does when a wait of its own is interrupted.
  bool sets_errno = false;
  // A read from a lent page cannot fail. So a section that would borrow goes through its tries twice, first without.
  enum class Pages { unasked, withheld, lent } pages = Pages::unasked;
  // So many more reads fail, whatever their try.
  long lost_reads = 0;

  // Each try of this thread's next section gets further than the last, until one fails only at its commit. The try
  // after that is left alone.
  void force() { *this = {1}; }
  bool is_due() {
    if (sets_errno) errno = EINTR;
    return fail_at && ++accesses >= fail_at;
  }
};
inline thread_local Restarts restarts;

extern "C" {
decltype(hf_read) __real_hf_read;
decltype(hf_write) __real_hf_write;
decltype(hf_borrow_page) __real_hf_borrow_page;
decltype(hf_finish) __real_hf_finish;

hf_status __wrap_hf_read(hf_section *section, hf_addr addr, void *into, size_t len) {
  if (restarts.lost_reads > 0) return --restarts.lost_reads, HF_CONFLICT;
  return restarts.is_due() ? HF_CONFLICT : __real_hf_read(section, addr, into, len);
}

hf_status __wrap_hf_write(hf_section *section, hf_addr addr, const void *from, size_t len) {
  return restarts.is_due() ? HF_CONFLICT : __real_hf_write(section, addr, from, len);
}

const void *__wrap_hf_borrow_page(hf_section *section, hf_addr addr) {
  const void *const page = __real_hf_borrow_page(section, addr);
  if (!page || !restarts.fail_at || restarts.pages == Restarts::Pages::lent) return page;
  restarts.pages = Restarts::Pages::withheld;
  return nullptr;
}

hf_status __wrap_hf_finish(hf_section *section, hf_status status, int *again) {
  if (restarts.fail_at) {
    const bool got_to_the_end = restarts.accesses < restarts.fail_at;
    restarts.fail_at = got_to_the_end ? 0 : restarts.fail_at + 1 + restarts.fail_at / 2;
    if (got_to_the_end && restarts.pages == Restarts::Pages::withheld) {
      restarts.pages = Restarts::Pages::lent;
      restarts.fail_at = 1;
    }
    restarts.accesses = 0;
    ++restarts.count;
    status = HF_CONFLICT;
  }
  return __real_hf_finish(section, status, again);
}
}
