"""The desk's transactions. Each finds its rows by the port, so that it depends on no other port's rows by accident."""

from django.conf import settings

from .failures import retried_transaction
from .models import Berth, Booking, Voyage


class Refused(Exception):
    """The business says no. The message is for the planner."""


@retried_transaction
def book(voyage_id, container, port=settings.PORT):
    voyage = Voyage.objects.get(port=port, id=voyage_id)
    if voyage.bookings.filter(port=port, container=container).exists():
        raise Refused(f"{container} already has a slot on {voyage.ship}.")
    if voyage.free == 0:
        raise Refused(f"{voyage.ship} is full.")
    if Berth.objects.filter(port=voyage.destination, is_open=False).exists():
        raise Refused(f"{voyage.destination} has closed its berth.")
    voyage.free -= 1
    voyage.save()
    voyage.bookings.create(port=port, container=container)


@retried_transaction
def cancel(voyage_id, container):
    voyage = Voyage.objects.get(port=settings.PORT, id=voyage_id)
    for booking in Booking.objects.filter(port=settings.PORT, voyage=voyage, container=container):
        booking.delete()
        voyage.free += 1
        voyage.save()


@retried_transaction
def set_berth(is_open):
    Berth.objects.filter(port=settings.PORT).update(is_open=is_open)
