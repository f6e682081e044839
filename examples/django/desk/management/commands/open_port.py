from django.conf import settings
from django.core.management import BaseCommand

from desk.failures import retried_transaction
from desk.models import Berth, Voyage

# Ship, destination and capacity. Jakarta, Sydney and Felixstowe are not our ports, so they have no berth to check.
TIMETABLE = {
    "SGSIN": [("Albatross", "NLRTM", 12), ("Kestrel", "IDJKT", 2), ("Petrel", "AUSYD", 8)],
    "NLRTM": [("Gannet", "SGSIN", 12), ("Puffin", "GBFXT", 4)],
    "USLAX": [("Condor", "SGSIN", 10), ("Pelican", "NLRTM", 6)],
}


class Command(BaseCommand):
    help = "Opens this port's berth and its voyages, unless they are there already."

    def handle(self, **options):
        open_port(settings.PORT)


@retried_transaction
def open_port(port):
    Berth.objects.get_or_create(port=port)
    for ship, destination, capacity in TIMETABLE[port]:
        details = {"destination": destination, "capacity": capacity, "free": capacity}
        Voyage.objects.get_or_create(port=port, ship=ship, defaults=details)
