import django.db.models.deletion
from django.db import migrations, models


class Migration(migrations.Migration):

    initial = True

    dependencies = [
    ]

    operations = [
        migrations.CreateModel(
            name='Berth',
            fields=[
                ('port', models.TextField(primary_key=True, serialize=False)),
                ('is_open', models.BooleanField(default=True)),
            ],
        ),
        migrations.CreateModel(
            name='Voyage',
            fields=[
                ('id', models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name='ID')),
                ('port', models.TextField()),
                ('destination', models.TextField()),
                ('ship', models.TextField()),
                ('capacity', models.PositiveIntegerField()),
                ('free', models.PositiveIntegerField()),
            ],
            options={
                'ordering': ['ship'],
            },
        ),
        migrations.CreateModel(
            name='Booking',
            fields=[
                ('id', models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name='ID')),
                ('port', models.TextField()),
                ('container', models.CharField(max_length=11)),
                ('voyage', models.ForeignKey(on_delete=django.db.models.deletion.PROTECT, related_name='bookings', to='desk.voyage')),
            ],
            options={
                'ordering': ['container'],
                'constraints': [models.UniqueConstraint(fields=('port', 'voyage', 'container'), name='one_slot_for_a_container')],
            },
        ),
    ]
