// usage: CLUSTER_FILE GROUPS_DIGITS
#include <holdfast.h>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <locale>
#include <sstream>

struct Thousands : std::numpunct<char> {
  std::string do_grouping() const override { return "\3"; }
};
struct Ticket { long number; char label[32]; };

static std::string label(long number) {
  std::ostringstream text;
  text << 1000000 + number;
  return text.str();
}

static hf_status next(hf_section *section, const void *, size_t, void *output, void *) {
  auto &ticket = *static_cast<Ticket *>(output);
  if (hf_status status = hf_read(section, HF_SPACE_BASE, &ticket.number, 8)) return status;
  strcpy(ticket.label, label(++ticket.number).c_str());
  return hf_write(section, HF_SPACE_BASE, &ticket.number, 8);
}

int main(int, char **argv) {
  if (atoi(argv[2])) std::locale::global(std::locale(std::locale(), new Thousands));
  hf_space *space;
  if (hf_attach(argv[1], &space) || hf_define_shared(space, "next", next, sizeof(Ticket), 0, 0, 0)) return 2;
  for (time_t end = time(0) + 5; time(0) < end;) {
    Ticket ticket;
    if (hf_call(space, "next", HF_SPACE_BASE, 0, 0, &ticket)) return 2;
    if (label(ticket.number) != ticket.label) return printf("%s for %s", ticket.label, label(ticket.number).c_str()), 1;
  }
}
