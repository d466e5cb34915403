// Holds up whichever thread first writes to a page, as if it had lost its processor there.
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

static void* page;
volatile int touched;

static void Hold(int number) {
  touched = 1;
  sleep(3);
  mprotect(page, getpagesize(), PROT_READ | PROT_WRITE);
  signal(number, SIG_DFL);
}

void SlowDown(void* address) {
  page = address;
  signal(SIGSEGV, Hold);
  mprotect(page, getpagesize(), PROT_READ);
}
