"""Two planners of examples/django both see Kestrel's last slot as free before either commits. Run in `manage.py shell`."""

import threading
from concurrent.futures import ThreadPoolExecutor

from django.db.models.signals import post_init

from desk import slots
from desk.models import Voyage

kestrel = Voyage.objects.get(ship="Kestrel")
assert kestrel.free == 1
both_have_read, reads = threading.Barrier(2, timeout=120), []


def after_read(instance, **_):
    reads.append(instance.free)
    if len(reads) <= 2:
        both_have_read.wait()


post_init.connect(after_read, Voyage)
with ThreadPoolExecutor(2) as pool:
    attempts = {container: pool.submit(slots.book, kestrel.id, container) for container in ["RACE1", "RACE2"]}
refusals = {str(attempt.exception() or ""): container for container, attempt in attempts.items()}
assert sorted(refusals) == ["", "Kestrel is full."], refusals
assert reads[:2] == [1, 1] and reads[-1] == 0, f"the loser did not run again: {reads}"
slots.cancel(kestrel.id, refusals[""])
