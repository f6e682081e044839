"""Each row says which port it belongs to, except for customers, whom all ports share."""

from django.db import models


class Berth(models.Model):
    """Whether one of our own ports takes arrivals."""

    port = models.TextField(primary_key=True)
    is_open = models.BooleanField(default=True)


class Voyage(models.Model):
    port = models.TextField()
    destination = models.TextField()
    ship = models.TextField()
    capacity = models.PositiveIntegerField()
    free = models.PositiveIntegerField()

    class Meta:
        ordering = ["ship"]


class Booking(models.Model):
    port = models.TextField()
    voyage = models.ForeignKey(Voyage, on_delete=models.PROTECT, related_name="bookings")
    container = models.CharField(max_length=11)

    class Meta:
        ordering = ["container"]
        # With the port in it, each port can check this by itself.
        constraints = [models.UniqueConstraint(fields=["port", "voyage", "container"], name="one_slot_for_a_container")]


class Customer(models.Model):
    name = models.CharField(max_length=80, unique=True)

    class Meta:
        ordering = ["name"]
