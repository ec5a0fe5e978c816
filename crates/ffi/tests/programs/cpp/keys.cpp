// What a key does not allow is HF_DENIED in C and holdfast::Error in C++, each with the cause.
#include <cstring>

#include "check.hpp"

template <class Body> static void check_denied(const char *cause, Body body) {
  try {
    body();
  } catch (holdfast::Error &error) {
    CHECK(error.status() == HF_DENIED && std::strstr(error.what(), cause));
    return;
  }
  CHECK(false);
}

int main() {
  hf_space *reader = nullptr;
  hf_section *section = nullptr;
  CHECK(hf_attach("revoked.toml", &reader) == HF_DENIED && std::strstr(hf_last_error(), "was revoked"));
  check_denied("was revoked", [] { holdfast::Space revoked("revoked.toml"); });

  holdfast::Space writer("program.toml");
  writer.run([](holdfast::Section &it) { it.set_root("count", it.make<int64_t>(7)); });
  hf_addr count = 0;
  CHECK(hf_attach("reader.toml", &reader) == HF_OK && hf_begin(reader, 0, &section) == HF_OK);
  CHECK(hf_root_get(section, "count", &count) == HF_OK);
  CHECK(hf_add(section, count, 1) == HF_DENIED && std::strstr(hf_last_error(), "key is read-only"));
  hf_end(section);
  hf_detach(reader);

  holdfast::Space viewer("reader.toml");
  check_denied("key is read-only", [&] { viewer.run([](holdfast::Section &it) { it.store(it.root<int64_t>("count"), 8); }); });
  CHECK(viewer.run([](holdfast::Section &it) { return it.load(it.root<int64_t>("count")); }) == 7);
}
