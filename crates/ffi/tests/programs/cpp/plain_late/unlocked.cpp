// Built with -flto and -fno-threadsafe-statics, but without the pass.
static long ids;

long first_id() {
  static const long id = ++ids;
  return id;
}
