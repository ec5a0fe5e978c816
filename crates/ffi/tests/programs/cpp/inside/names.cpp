// Names one section through each interface.
#include <holdfast/plain.hpp>

namespace plain = holdfast::plain;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  plain::use(space);
  space.run([](holdfast::Section &section) {
    section.set_name(std::string(70, 'x'));
    section.make(1L);
  });
  plain::atomically([] {
    plain::set_name("plain");
    new (plain::shared) long(1);
  });
  const auto body = [](hf_section *section, void *name) {
    hf_addr addr;
    const hf_status status = hf_set_name(section, static_cast<const char *>(name));
    return status == HF_OK ? hf_alloc(section, 8, 0, &addr) : status;
  };
  char name[] = "c\n\xff";
  return hf_run(space.handle(), 0, body, name) != HF_OK || hf_run(space.handle(), 0, body, nullptr) != HF_INVALID;
}
