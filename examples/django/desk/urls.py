from django.conf import settings
from django.contrib.auth.views import LoginView
from django.urls import path

from . import slots, views

urlpatterns = [
    path("", views.board, name="board"),
    path("voyages/<int:voyage_id>/book", views.change_slot, {"change": slots.book, "outcome": "booked"}, name="book"),
    path("voyages/<int:voyage_id>/cancel", views.change_slot, {"change": slots.cancel, "outcome": "cancelled"}, name="cancel"),
    path("berth/open", views.set_berth, {"is_open": True}, name="open"),
    path("berth/close", views.set_berth, {"is_open": False}, name="close"),
    path("login", LoginView.as_view(template_name="desk/login.html", extra_context={"port": settings.PORT}), name="login"),
    path("office", views.office, name="office"),
    path("customers", views.add_customer, name="add-customer"),
    path("ports/<port>/voyages/<int:voyage_id>/book", views.book_for, name="book-for"),
]
