// Built with -flto, but without the pass.
static long threads;
static thread_local long ticket = ++threads;

long next_ticket() { return ticket++; }
