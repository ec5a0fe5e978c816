// client CLUSTER_FILE FOLDER NUMBER  create MIB | work SEAT SEED CALLERS THINK_MS | map SEAT SEED | fill | inspect | clear
#include <fcntl.h>

#include "world.hpp"

int main(int argc, char **argv) {
  if (argc < 5) return 2;
  const std::string role = argv[4];
  const auto number = [&](int at) { return std::stoull(at < argc ? argv[at] : ""); };
  record_file = open((std::string(argv[2]) + '/' + argv[3] + ".record").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  next_tag = number(3) << 32;
  const hf_status status = status_of([&] {
    ok(hf_attach(argv[1], &space));
    // Longer than any outage that is staged, so that no claim is dropped in doubt by a program that lives on.
    hf_set_timeout_ms(space, 60'000);
    if (role == "create") return create(number(5));
    ok(run(HF_READ_ONLY, [](hf_section *section) {
      hf_addr addr;
      ok(hf_root_get(section, "world", &addr));
      world = load<World>(section, addr);
    }));
    if (role == "work") work(number(5), number(6), number(7), number(8));
    if (role == "map") work_on_map(number(5), number(6));
    if (role == "fill") fill();
    if (role == "inspect") inspect();
    if (role == "clear") clear();
  });
  if (status != HF_OK) fprintf(stderr, "%s: %s\n", hf_status_name(status), hf_last_error());
  if (space) hf_detach(space);
  return status != HF_OK;
}
